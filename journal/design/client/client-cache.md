# The client's cache

## Problem

The cache held 8 MiB, was emptied whole when full, dropped what the client wrote, and was read under the client's
mutex. Random reads of three 50 MB ledgers sent 0.97 requests each, and a scan sent one for every record.

## Design

- **Blocks of 4 KiB with one valid interval each.** Records and delegated ranges need not be aligned. A bitmap of
  valid bytes would keep both sides of a small invalidation, for 512 more bytes a block.
- **CLOCK, with a separate queue for scans.** A hit sets one bit, so readers need only the file's mutex; LRU would
  need a client-wide one. I considered S3-FIFO, but without its ghost queue a cyclic working set above a tenth of
  the cache never gets in. The scan detector already knows which reads are scans.
- **Replies carry a ticket.** A READ or WRITE is stored only if nothing overlapping was invalidated or written since
  it was sent. One version for the file would let each write discard the read-ahead in flight.
- **Read-ahead of at most 256 KiB a request.** That is 0.016 requests a record. A larger window would put more
  data in front of a recall on a slow link.

## Results

`client_benchmark`, alternating with 0.1.0, three runs each at a load average of 28 to 52:

| Lock, 4 KiB read and unlock | 0.1.0 | Now |
|---|---|---|
| 512 records | 437 to 467 ns | 283 to 353 ns |
| 38,400 records (150 MiB), uniform | 27 to 37 us; 0.97 requests | 0.94 to 1.13 us; none |
| Scan of 12,800 records | 446 to 936 ms; 12,802 requests | 46 to 131 ms; 209 requests |

The second row misses the target of 500 ns. Each read there copies 4 KiB from memory that is in no CPU cache.

## What went wrong

**New memory costs more than a READ.** With each block from `malloc`, page faults took most of the time of a first
read, and freed blocks stayed resident. Slabs of 2 MiB with huge pages helped little: this virtual machine is slow
to supply fresh pages of any size. A first read of 128 MiB in calls of 1 MiB took 200 to 743 ms, against 94 to
129 ms without a cache. Two changes followed. Scans of files above 64 MiB reuse 8 MiB or bypass the cache, and free
slabs are kept for 2 s. A first read of 50 MiB now takes 49 to 68 ms against 31 to 42 ms, and one of 256 MiB takes
256 to 277 ms against 149 to 248 ms; the server, which now verifies checksums, is part of both. The first four slabs
used small pages, so that 3,000 small caches occupied only what they held. [Later](client-message-cost.md) that became 256 KiB.

**A cached read during the client's own write.** I reasoned that the old value is a valid answer while the write is
in flight. It is not once another client has read the new one, and the simulator found that in 1 of 18,000
schedules. The cache now serves neither the range nor the size while a call changes them.

## The library's cost in the close

A profile of a close with 150 desktops gave about 11 us of CPU for each operation of a desktop. Half was the
scheduler, and the largest item in the library was the copy of the record. A request costs three system calls and
one sleep of the calling thread: the benchmark counts 2.00 to 2.02 sleeps for two requests. On a normal day the
background thread had 0.2% of all samples. So I changed nothing in the driver.

I tried a time slice of 100 us for the background thread, so that a recall preempts the application. With two
spinning threads on its CPU, the median handoff was 0.93 to 1.03 ms without it and 0.98 to 1.09 ms with it: a thread
that has slept preempts anyway. Not adopted.
