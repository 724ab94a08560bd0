# Two ways to truncate had the wrong checks (2.12)

**Found by.** An independent model tester of the wire protocol and the kernel client.

**Symptom.** `ftruncate` of an open file got `EACCES` after a `chmod`. A truncating OPEN ignored SET_DEADLINE and
TAG_CALL.

**Cause.** Linux sends the modification time with the size, and the time was checked against the mode. OPEN had its own
path to the store.

**Fix.** The open authorizes both attributes. OPEN uses `check_write_deadline`, as writes do, and stores the call
record.

**Tests.** The cases of 2.12.

**Cost.** None.
