# A listing never ended while its program renamed the entries

**Found by.** An independent model tester.

**Symptom.** A loop that renamed each of 2,000 entries away and back was stopped after 6,000 visits.

**Cause.** Each rename adds the entry at the end of the directory.

**Fix.** Cookies and change attributes are both log positions. The mount ends a listing at the directory's
change attribute from its first page.

**Tests.** The fault case 4.11.

**Cost.** A GETATTR in the compound of each READDIR. A name that is added during a listing can be missing from
it, as POSIX permits.
