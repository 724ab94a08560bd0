# `rmdir`, `mkdir`, `unlink` and `link` of a moved directory gave `ESTALE` (62.21)

**Found by:** An independent model tester with a recorder: 21 of 32 calls, beside unrelated renames.

**Cause:** The kernel could not move its entry, and does not repeat the lookup of a name that a call changes.

**Fix:** While a rename between directories is pending, and for 1 s after one, such a lookup gets a disposable inode, which needs no move.

**What remains:** That is a prediction. The lookups of a first rename, and a change in the old parent, also prevent the move. A disposable inode for every such call
would be exact, but `getcwd` would then keep the old path after a `mkdir -p` of the new one (4.19).

**Test:** `mount/change_of_moved_directory_is_stale`.
