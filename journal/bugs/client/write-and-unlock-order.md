# `write_and_unlock_async` released the owner's next lock

**Found by.** An independent model tester of the library.

**Symptom.** Two owners held one lock, with no fault.

**Cause.** When the write and the unlock were separate requests, the unlock was queued only after the
write, behind the owner's next lock.

**Fix.** The call is queued at once and holds its position during a separate write. The unlock then takes
that position.

**Tests.** `CallOrderTest`, and the fault case 1.3.

**Cost.** The file's fast path is off during that write.
