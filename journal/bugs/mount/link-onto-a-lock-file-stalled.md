# A link onto an existing lock file waited 10 s (4.26)

**Found by.** An independent model tester of [the fix of 4.24](link-count-of-zero.md), which caused it.

**Symptom.** After the kernel had evicted a mount's entries, `link` took 10 s to give `EEXIST` in the mount's root.

**Cause.** The LOOKUP of the link's new name waited for a refresh too. Its caller holds the directory's lock, which the
refresh then needs.

**Fix.** Only the LOOKUP of the link's source waits.

**Test.** `mount/link-onto-existing-name-stalls`.

**Cost.** A read of the caller's path, for a file that has had several links.
