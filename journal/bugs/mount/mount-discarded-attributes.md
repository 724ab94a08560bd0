# The kernel kept an old size and mode beside a local writer

**Found by:** An independent model tester of the mount. `cp` made short copies and exited with 0, and `open` gave a
false `EACCES`.

**Cause:** The kernel discards attributes if a write ends while it waits for them. It returns the new ones to the
program, and goes on using the old ones.

**Fix:** If a GETATTR of an open file finds another size, mode or owner than the kernel is known to have, the mount
first refreshes the kernel's copy and reads it back. A refresh can need the root directory's lock, which a `link` holds
during its GETATTR, so the reply waits for at most 10 s.

**Tests:** `mount/short-copy-beside-local-writer`, `mount/stale-mode-beside-local-writer`.

**Cost:** One more round trip for the first `stat` or `open` after such a change of an open file.
