# An open truncated the file that it had created before a restart (11.9)

**Found by.** An independent model tester that recorded histories.

**Symptom.** Another client's stable append to a new file vanished.

**Cause.** A restart lost the reply to an open with `O_CREAT` and `O_TRUNC`. The library learned from the call record
that it had created the file, opened it by handle, and then truncated it like an existing one.

**Fix.** An open that has created its file skips the truncation, however it learns that. With a first lock it still
truncates, under that lock.

**Tests.** The fault case of 11.9.

**Cost.** None.
