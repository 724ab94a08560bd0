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

## The remainder

**Failed attempt:** A mount that looks for a shared mapping behind every read passes `--other-source`. But its median cached `pread`
took 456 µs instead of 16 on a busy host, for all programs, so that was undone.

**No fix for other readers:** `fuse_file_mmap` drops a file's pages at any process's `mmap`, without a request, and
`invalidate_complete_folio2` ignores pins. The mount sees neither the read nor the later store into the dropped page.

The forced case now reads four records in one thread. With one record, it passed on a mount that protected only a thread's first read.

**Review.** A second model checked the claim that this has no fix, by reading, and found it too wide. The test calls `mmap` once, before its reads, so
what drops its pages is the mount's own invalidation at another process's lock. Untried: spare every page under a local exclusive lock, and update
other clients' bytes in it with `FUSE_NOTIFY_STORE`. That would leave unlocked reads and a concurrent `mmap`. For `syncfs`, later kernels offer
`FUSE_HAS_SYNCFS`, at the price that a stopped mount blocks `sync`.
