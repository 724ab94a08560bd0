# Copies ended at a stale size

**Found by:** Earlier work and an independent model tester of the cluster (fault 3.9).

**Cause:** `generic_copy_file_checks` cuts a copy at the kernel's size before any request. Only a page read subscribed to
changes of the size. A grant stopped waiting for another replica group after 1 s, and guessed which groups its process uses.

**Fix:** The server treats every readable open of a mount as a watch of the size. An open that has missed a change refreshes
the size. A grant asks every group with shared files, and waits for a silent one if its process has such a file open or mapped.
Files that are open only for writing do not count.

**No fix for the rest:** The kernel has no "size unknown", so without a lock the size on a silent mount stays stale.

**Tests:** `mount/known-26-stale-size-in-copy-file-range`, `cluster/size_is_stale_under_a_lock_in_another_group`.
`AppendTest` now opens its file write-only, to keep the stale size that it tests. The desktop of `RangeDelegationTest` no longer
requests change reports, like the library that it stands for.

**Cost:** A change of the size waits for three round trips to each other mount that can read the file. With a load average of 80 on
32 cores, the median append beside such a reader took 4.1 ms instead of 0.1. A group's outage blocks all locks of its files' users.
