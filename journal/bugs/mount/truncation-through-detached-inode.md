# A truncation through a bind mount left the open file stale (83.5)

**Found by:** A model tester who reviewed the fix of [62.7](racing-renames-both-succeeded.md), which caused it. No release has it.

**Cause:** After another client's rename, the bind mount kept the file's old inode. A `truncate` changed that one, and the open inode kept its size and pages.

**Fix:** Such a truncation follows [the rule for an open](moved-file-could-not-be-reopened.md): the old inode becomes current again, or the call fails with `ESTALE` while the new one is open.

**Test:** `mount/truncation_through_detached_inode`.
