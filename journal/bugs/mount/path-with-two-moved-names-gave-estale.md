# A path gave ESTALE after another client had renamed two of its components (78.1)

**Found by:** A model tester who reviewed the fix of 62.7, which caused it. No release has it.

**How it showed:** On a mount in its own PID namespace, `stat`, `open`, `mkdir` and `unlink` of a valid path failed once.

**Cause:** For callers without a thread ID, the first lookup of a directory's new name can be a rename's target, so it gets `ESTALE`. Each moved component got one, and the kernel restarts a call only once.

**Fix:** A rename looks up its source after all directories on its paths. If a directory above the name has restarted a call since the supposed source was looked up, the lookup is taken for the repeated path walk, and succeeds.

**Rejected, from reading:** No `ESTALE` for directories, which lets two clients claim one directory again. A new node ID instead, which leaves `getcwd` with the old path.

**What remains:** A call with two paths, or a symbolic link, can meet two moved directories of which neither is above the other, and then fails once. Two equal renames of a directory or an open file can both succeed if a third caller
first uses the new name of a moved ancestor between the two lookups of one of them. Both follow from reading.

**Test:** `mount/path_with_two_moved_names`.
