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
what dropped its pages was the mount's own invalidation at another process's unlock. It proposed to spare locked pages, and to update them with `FUSE_NOTIFY_STORE`.

## The mount's own drops

The review was right. These drops are gone, which protects reads that the mount does not see.

| Drop | Now | Test |
|---|---|---|
| At each unlock or `close` | The pages are written back, and stay. | `mount/withheld-read-into-mapping --other-source` |
| At each `open` | They stay while the file has a local exclusive lock and no update is pending. | The same with `--open` |
| Past 64 MiB of copies | The latest 16 MiB stay. An unlock evicts past 32 MiB, so that a short transaction never reaches the limit. | `mount/large-read-into-mapping` |
| At another client's write | Up to 1 MiB of pages under local exclusive locks are compared with the server's, and stay if they are equal. | The first with `--other-mount`, and `mount/locked-page-shows-neighbor-write` |

With `--other-source`, `mount/read-into-mapping` lost 60 of 3,000 records before and none after; with `--other-mount` too, 5 and none (one run each, on a busy host).
I expected the drop at 64 MiB to lose data too, and a commit message says so. But the large read also passed before the change, in one run, so that test only guards the new eviction.

**A wrong guess:** At first every `open` kept the pages. That also removed the write-back before a truncating open, on which
`core/truncating_open_of_mapped_file_passes_fence` relies.

**Not built:** `FUSE_NOTIFY_STORE` for another client's bytes in a locked page. A write-back between the store and the update of the mount's copy would send those bytes
as a program's, and overwrite that client's next write. A local `pwrite` to the page would still drop it, in `fuse_direct_io`.

**Cost:** Another client's write waits for up to two more round trips of a mount that has cached pages under an exclusive lock, and that mount's locks wait with it.
Up to 32 MiB of copies for each file outlive an unlock.

**What remains:** The kernel's own drops, at an `mmap`, a resize, or a `write` to the same page. `mount/withheld-read-into-mapping --other-source --mmap` loses all four records.
So do the mount's drops at a lost connection, for changed pages, and for pages without a lock in that file when another client writes or a process opens it.

## Keeping the dropped page

**Failed attempt:** A pipe can hold a reference to a cached page, so the mount could keep each page that it writes back, and look for late data in it. I tried that from outside the mount, in the forced case with `--other-source`:
`sendfile` into a pipe before the drop, and a second mapping's load after it. The kept page got the record in four of four reads. But the reader's own mapping showed zeros all four times, right after its `preadv`.
That load sends no request, because the page is cached again, so the mount cannot give the right answer or an error before the program uses the zeros. Nor does anything show when such a read has ended, so no page could ever be released.

The same holds for the mount's own remaining drops. Each is of a page that another client has changed or may change unreported, or bounds the mount's memory. Without them, a mapping would show old bytes under a lock.
The exception is the drop at an `open` without an exclusive lock, which a truncating open needs (above).

A second model checked this from reading, and agreed. It also ruled out cached opens, which avoid only the drop at `mmap`, and passthrough, with which the mount sees no fault and no `msync`.
