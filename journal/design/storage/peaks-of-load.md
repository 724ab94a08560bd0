# The store during the storm

Figures are full closes with 256 KiB in each file, on the machines and commits of
[durable-update-rate.md](durable-update-rate.md). A pair is the handoff p99 and the desktops' p99 in the storm, in ms.

## Slow runs on a quiet host

Single closes had a p99 of 25 to 72 ms. I suspected a stall of the log, but the longest sync in the storm of the 72 ms run took
3 ms. What the trace showed was a write buffer of 21 MiB: a checkpoint had stopped the apply thread for 140 ms. The log then
took new buffers, and faulted in each page under its mutex, at up to 20 us a page on these machines. That this caused the
slow runs is an inference: the allocator changed in the same step.

| Change | Evidence |
|---|---|
| Log buffers are faulted in beforehand, and kept | Not measured by itself |
| A checkpoint keeps pointers to the changed versions, loads them 32 at a time, and runs every 64 MiB instead of 128 | Its thread fell from 0.24-0.38 cores of the storm to 0.11-0.13, and the sampled buffer from 21 MiB to 0-12 |
| A replaced `metadata` is freed 1 MiB at a time | With `discard`, freeing 64 MiB at once delayed a sync by 4.9, 9.2 and 10.1 ms; in parts, by 2.2, 1.3 and 1.3 |
| Callbacks that wait for a sync have their own mutex | They were 0.12 cores of spinning in a profile. Not measured afterwards |

## Keeping the storm in memory

The storm logs 150 MiB. Applying it afterwards leaves half a core to the loops, for 128 MiB of memory that must already
be resident.

| Server cores | Applied at once | Afterwards |
|---|---|---|
| 10 | 3.0 / 2.0 | 4.3 / 2.0; 5.9 / 2.4 in the first run on that store |
| 5, quiet host | not run | 7.1 / 4.5 |
| 5, busy host | 132 / 122; the loops got 3.8 cores | 101 / 71; 4.3 cores |

So only servers with fewer than 8 cores do it. The evidence there is thin: one pair. Two things went wrong. The pool looked
quiet during the storm, so its growth was prepared just then, with 0.6 cores. And catching up at full speed gave the desktops
8 ms after the storm; it is now paced.

A lower priority for the apply thread would be simpler than detecting bursts, but an unprivileged thread cannot get its
priority back, and it holds mutexes that the loops need.

## The close after a year

`workloads/close-after-a-year.toml`: 365 snapshots, nothing cached, and a backup and the scrub running.

| Version | Handoff / desktops | Device reads in the storm | Bystanders |
|---|---|---|---|
| First run | 378 / 436 | 40,000/s, 190 MiB/s | 1,074 |
| Backup, scrub and archiver pause | 323 / 352 | 29,000/s, 113 MiB/s | 940 |
| No I/O from the loops; reads in batches (3.9 cores stolen) | 81 / 57 | 32,000/s, 127 MiB/s | 302 |
| A batch waits for its last read first; quiet host | 6.6 / 3.9 | 36,000/s, 140 MiB/s | 12 |

The wrong guess was that the device was saturated: it does 125,000 buffered reads a second. The clue was the bystanders, whose
files are new. The loops were neither running nor runnable, and on a smaller machine their kernel stacks were in
`blk_mq_get_tag`. A read with `RWF_NOWAIT` does not wait for its data, but recent kernels start the I/O of a miss, and
that sleeps while the device's queue is full. A loop now asks `cachestat` first. `mincore` would take the address space's lock. On overlayfs
`cachestat` finds no page at all, so its answer counts only once it has found one.

Each cold read also had a thread of its own, and three to four of those were waiting for a CPU at any time. One thread now
takes all small reads that have arrived, and requests one level of their trees at a time. The two changes were not
separated at full size. At three tenths of it, batches halved the threads' wait for a CPU, and did not lower their CPU time.

## The archiver

It took turns with the apply thread whenever it had two old versions for each current one. But without a further
snapshot such a backlog grows by at most one version for each file. It now takes turns only while snapshots keep
arriving, and otherwise waits whenever the apply thread is behind.

Larger batches then starved it again, with 4 ms against 25: 365 snapshots at full speed left 554 MiB of `metadata`. Equal turns left
306 MiB. Its turn now grows with the backlog, which left 58 to 252 MiB.

A test also showed that new index nodes had never got the position of their merge, as
[snapshot-history.md](snapshot-history.md) intended. An update that replaced such a node read the file's whole history under the mutex.

## Five minutes at the storm's rate

The earlier benchmark had 32 records in each file. Those never leave the recent entries, so it wrote and read no index node
at all. On an idle 8-core machine it now runs for five minutes with a p99 of 3.4 ms, and 15 ms at most.
With 64 records, each under its own leaf, an update also writes 0.7 nodes, as it would in a full ledger of 50 MB.

| Seconds | Blocked writes | Apply thread, cores | Device writes a second | Mean sync, ms | Most log in use, MiB |
|---|---|---|---|---|---|
| 0 to 90 | none | 0.37-0.45 | 6,000-8,000 | 0.3-0.5 | 159 |
| 90 to 120 | 386,000 | 0.82 | 11,000 | 0.3 | 170 |
| 120 to 210 | 103,000 | 0.58-0.71 | 21,000-27,000 | 0.3-0.6 | 274 |
| 210 to 300 | 2 million | 0.49-0.64 | 18,000-27,000 | 1.1-1.8 | 386, the limit |

The p99 was 14 s. Neither the snapshots nor the cold index were the cause: both matter most in the first minute.

- In the second period the page cache probably reached memory that the guest had never used: the thread that prepares it took six
  times as long. It was then skipping seven steps after each fast one. It now goes on for 128 MiB after a slow one, which
  was not measured.
- Then the pool had its quarter of free space, and reused it in runs of about two blocks. Writeback fell behind. The
  host was busy too (37 s of stolen time), and the run had written 90 GB by then, so the device's share in this is unknown.

Half of the pool as free space would save about a third of the requests. The real cost is a 4 KiB leaf for 1.2 changed
pointers. A block of pending pointers for each file, between the recent entries and the tree, would cut that to
about a third, and needs a new format.
