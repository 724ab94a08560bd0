# Index merges stopped a nearly full store

**Found by.** An independent tester of the store.

**Symptom.** After scattered updates of 600 files, writes got `NFS4ERR_NOSPC` for good, although all files
were deleted.

**Cause.** Space was set aside for one node for each write, but a write can merge 257 pointers. The apply
thread ran out of space, with the deletions queued behind it.

**Fix.** Each batch reserves half of the uncommitted space for merges. A merge that exceeds it is postponed:
its pointers stay in the block map. Truncations and deallocations count the nodes above both of their ends.

**Test.** `FaultTest.IndexMergesOfManyFilesDoNotOutgrowTheDisk`, `store/index_merges_fill_disk`.
