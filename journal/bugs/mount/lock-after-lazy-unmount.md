# A lock call failed after `umount -l`, but the lock stayed

**Found by.** An independent model tester of the mount.

**Symptom.** `F_SETLKW` gave `EIO`, and another mount could not take the lock.

**Cause.** A detached mount refreshes a size through the descriptor of the file's latest opener, which had
exited.

**Fix.** It uses any process that has the file open. If `/proc` shows none, the call still fails, and its lock
lasts until the close.

**Tests.** The fault case 4.9 `failed-lock-stays-held-after-lazy-unmount`.

**Cost.** A scan of `/proc` in that case.
