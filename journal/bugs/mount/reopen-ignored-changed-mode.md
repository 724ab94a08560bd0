# An open through /proc/self/fd ignored another client's chmod (78.3)

**Found by:** A model tester. For up to 1 s after an open with `O_PATH`, a reopen succeeded although another client's `chmod 600` had returned. 0.5.0 does not have it.

**Cause:** The lookup opened the file on the server in advance, but `O_PATH` sends no OPEN that takes it. The reopen sends no lookup, so that file answered its permission check and its OPEN.

**Fix:** The mount opens no file in advance if the call has `O_PATH`. It has already read the flags.

**What remains:** It does not see the flags of `openat2`, of io_uring, or of a caller that it may not trace.

**Test:** `mount/reopen_ignores_changed_mode`.

## After a failed open

An open that failed after its lookup left such a file too. The mount now prepares none for `O_DIRECTORY`. And the prepared attributes answer a permission check only if the caller's system call has the number and arguments of the lookup's.
Both were read from `/proc` already, so that costs nothing. It also covers `openat2`, io_uring and untraceable callers, whose check now always asks the server.

**What remains:** A reopen with the same arguments, which means the same buffer for its path (`--trailing-slash --same-buffer`). And one within two clock ticks, for which the kernel sends no check.
A second read of `/proc` at each OPEN would close the latter, but leave the former, and cost untraceable callers a round trip for each open. In both, the server allowed that caller's open less than a second earlier.
