# A lock call failed with `EBADF`, but its lock stayed (4.16)

**Found by.** A reading of [the earlier fix](close-during-a-lock-wait.md).

**Cause.** After the grant, `fcntl_setlk` calls `locks_remove_posix`, which sends nothing to a FUSE file system.
With a duplicate of the descriptor there is no RELEASE either.

**Fix.** At a FLUSH, the mount reads from /proc which descriptor each waiter of that owner and description uses. If
it is closed, the wait is cancelled and fails with `EBADF` at once.

**Tests.** `mount/close-during-lock-wait` with `--duplicate` and `--close-duplicate`. `--signal` needs a wait that
continues, so its mount now cannot trace the caller. Its assertions are unchanged.

**Open, with no possible fix.** For an untraceable caller, the close of the waiter's descriptor and that of a
duplicate send the same FLUSH. In the second case the call must succeed and keep its lock.

**Cost.** Three reads of /proc for each such waiter at a close.
