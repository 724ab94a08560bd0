# An open through /proc/self/fd ignored another client's chmod (78.3)

**Found by:** A model tester. For up to 1 s after an open with `O_PATH`, a reopen succeeded although another client's `chmod 600` had returned. 0.5.0 does not have it.

**Cause:** The lookup opened the file on the server in advance, but `O_PATH` sends no OPEN that takes it. The reopen sends no lookup, so that file answered its permission check and its OPEN.

**Fix:** The mount opens no file in advance if the call has `O_PATH`. It has already read the flags.

**What remains:** It does not see the flags of `openat2`, of io_uring, or of a caller that it may not trace.

**Test:** `mount/reopen_ignores_changed_mode`.
