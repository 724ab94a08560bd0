# A read into a mapping was lost

**Found by:** An independent model tester of the mount. Up to 878 of 3,000 records that `pread` placed in a shared
mapping were lost.

**Cause:** A direct read pins its buffer's pages. Any unlock, open or `mmap` of the mapped file drops them all the same,
and the reply then fills pages that belong to no file.

**Fix:** A drop of a pinned page needs a write-back, which the mount sees. If one has arrived since a thread's previous
read, the mount finds the buffer through `/proc`. It stores the parts that are in a shared mapping with
`process_vm_writev`, checks them, and then replies. Delaying the mount's own invalidations would not have covered the
kernel's.

Still open: reads that this mount does not serve, or whose caller it cannot trace.

**Tests:** `mount/withheld-read-into-mapping` and the slow `mount/read-into-mapping`, also with `--other-mount`;
`MappingTest.ReadIntoAMappingSurvivesTheDropOfItsPage`.

**Cost:** Each thread's first read after a write-back reads `/proc/PID/maps`.
