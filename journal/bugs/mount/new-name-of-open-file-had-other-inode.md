# An inotify watch or bind mount of an open file's new name got a substitute (87.2)

**Found by:** A model tester who reviewed [the second fix of 62.7](rename-of-moved-open-file-succeeded.md), which caused it. No release has it. The watch got no events, and the bind mount gave `ESTALE` for each open.

**Cause:** Every such lookup by an untraceable caller got a substitute, although `ESTALE` suffices unless the kernel has an entry for the name. Those calls then sent no request that the mount refused.

**Fix:** Each directory keeps the hashes of up to 4,096 names that the kernel has had. Any other name gets `ESTALE` at its lookup again. The first GETATTR of every substitute now fails,
so a `stat` leads to the real inode, and `inotify_add_watch` gives `ESTALE` once instead of a silent watch.

**Rejected, from reading:** A substitute for the revalidation and `ESTALE` for the next lookup. A third caller without a thread ID could take either step, and both renames would succeed.

**What remains:** For a name that the kernel has had, a bind mount or `O_PATH` descriptor that is its first use keeps the substitute (78.4).

**Cost:** One hash insertion for each lookup.

**Test:** `mount/new_name_of_open_file_has_other_inode`, also with `--bind`. With `--known --bind` it is open.
