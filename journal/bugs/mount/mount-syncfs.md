# `syncfs` committed nothing

**Found by:** Earlier work (fault 11.2).

**Cause:** `fuse_sync_fs` returns 0 without a request unless `sync_fs` is set, which a plain FUSE mount cannot ask for.

**Failed attempts:**

- A patch of August 2026 adds the INIT flag `FUSE_HAS_SYNCFS`, bit 43. Linux 7.3 did not offer it (`flags2` was 0x5fd). With the flag
  set in the reply anyway, no request arrived and the case still failed.
- A hidden file with a dirty page, whose write-back would be answered after the commit. A small FUSE program delayed that reply by 2 s.
  `syncfs` started the write-back, and returned without it: after 3 to 20 ms on Linux 6.1 and 6.12 (emulated), which write back
  from temporary pages, and after at most 1 ms on 7.3. The guess that it would wait at least on 7.3 was wrong.
- A hidden inode with dirty times, since `fuse_write_inode` does wait. By the source of 6.12, nothing can dirty them: without the write-back
  cache, every FUSE inode has `S_NOCMTIME` and `S_NOATIME`. With it, the kernel ignores other clients' changes of the size. Not built.

**Fix:** Every write of a mount is stable. The class that predicted an `fsync` is gone.

**No fix for mappings:** For the same reason, `syncfs` does not wait for the stores into a shared mapping. They need `msync`.
`FUSE_HAS_SYNCFS` has since been accepted for a release after 7.3. None of the three kernels of the tests offers it, so its use could not be tested and was not built.
It would also make a stopped mount block the host's `sync`.

**Tests:** `mount/syncfs-does-not-commit`, and `MountWriteTest.LeavesNothingToCommit`.

**Cost:** Three alternating runs over a Unix socket, on 4 cores of a host with a load of about 60 and a shared disk.

| | Unstable | Stable |
|---|---|---|
| Median `pwrite` of 4 KiB, µs | 86, 96, 79 | 897, 734, 732 |
| Median lock, `pwrite`, `fdatasync` and unlock, µs | 992, 797, 739 | 901, 893, 808 |
| `dd` of 64 MiB in blocks of 128 KiB, s | 0.21, 0.22, 0.19 | 0.96, 0.91, 0.98 |
| `cp -a` of 500 files of 4 KiB, s | 4.5, 2.7, 2.9 | 2.9, 3.2, 3.9 |
| 200 SQLite commits, s | 4.4, 2.2, 2.9 | 3.7, 3.6, 5.0 |

A durable update costs the same. A program that writes many small pieces waits for a sync at each.
