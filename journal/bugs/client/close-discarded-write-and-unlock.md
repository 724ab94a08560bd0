# A close discarded the write of an earlier `write_and_unlock_async` (61.2)

**Found by.** A model tester.

**Symptom.** The call gave `kBadFile`, the close released the lock, and the next holder read the old record.

**Cause.** When the call fell back to a separate write, that began a new mutation, which checks that the file is open.

**Fix.** The separate write uses the call's own token (`start_write`).

**Cost.** None.

**Tests.** `library/close_discards_write_and_unlock`.
