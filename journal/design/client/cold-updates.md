# Updates of cold data

## Problem

One thread applies writes, and read the device under its mutex, one block at a time. A 4,000-byte record needs the
rest of two blocks, and the nodes above them. Every 33rd aligned write to a file needs up to 33 leaves. At 0.1 ms for
each read, that is 5,000 to 10,000 updates/s, from a device that can do 70,000 reads/s. Two reads for each
4,000-byte record make 35,000/s the device's limit, before its writes.

## Reading ahead

Eight threads follow the paths that the next 8 MiB of the log will need, 32 paths at a time and one level at a time.
They run only for 64 MiB of log after a cold read, or for a batch above 512 KiB, so a warm store that keeps up pays nothing.

Cold 4,000-byte updates, closed loop, alternating, on a disk that other programs saturated (log syncs of 3 to 57 ms):

| Change | Before, updates/s (longest wait) | After |
|---|---|---|
| Start the reads, and apply at once | 4,300 (2.1 s); 4,000 (14 s) | 20,800 (82 ms); 12,600 (181 ms) |
| Wait for the batch's reads, and apply only that batch | 2,600 (6.6 s); 2,600 (4.1 s) | 4,700 (0.9 s); 8,400 (0.2 s) |

The first design assumed that the readers would get ahead by themselves. But the apply thread took frames that had
arrived after the scan, and read a whole first batch alone. Each of those waits also costs a wake-up, which takes
milliseconds for a background thread on a busy machine. Applying in parallel was not built: the waits, not the thread's
CPU time, were the limit.

## CPU time

A warm update costs the apply thread 8.6 us: 3.3 in the tables of rows and block maps, 2.4 in `pwrite`, 1.2 to hash and
copy the block.

| Change | Result |
|---|---|
| Software prefetch of a batch's rows and maps (`4f8b117`) | 8.3 / 8.7 / 8.9 us became 8.5 / 9.0 / 8.9. The misses are spread over many small allocations. Removed |
| XXH3 with runtime dispatch | 550 ns for a cached block became 165. Within the noise of the apply thread's time, but a block is also hashed under the log's mutex, and three times for a read |
| Allocate the page cache for up to 640 MiB of growth while the pool is quiet | The first close on a growing pool spent 0.4 to 0.5 cores on that. Not measured by itself |

## Backups

A backup kept up to 8 MiB of reads in flight, which is about 7 ms of this device ahead of each log sync. While the store logs more
than 1,000 mutations a second, it now reads 100 MiB/s. Reasoned from those figures; the two were not compared in a close.
