# A deadlock was never reported after `setuid` (61.15)

**Found by.** A model tester.

**Symptom.** Both processes waited for ever.

**Cause.** A process that is not dumpable cannot read its threads' `syscall` files, so the library's own thread seemed able to
release a lock.

**Fix.** The driver lists its background thread and its blocked callers. That replaces the comparison of epoll descriptors.

**Cost.** One `gettid` in each call that waits. A thread of such a process that waits in a `join` still prevents the report.

**Tests.** `library/deadlock_after_setuid_is_not_reported`.
