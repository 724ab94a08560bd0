# Commit latency while checkpoints run

## Problem

A handoff waits for one log sync, which takes 0.2 ms on an idle disk. Under 20,000 updates/s its p99
was 7 ms: `syncfs` queued 15,000 blocks in front of it, and its flush then covered those blocks too.

The figures are from virtual machines that share their host's disk with others. Differences under
a factor of two mean little unless they repeat.

## Paced writeback (kept)

The checkpoint thread writes dirty ranges with `sync_file_range` after every 4 MiB of log, through a
short queue, so `syncfs` finds mostly metadata. Allocated blocks; three machines, one run each:

| Queue depth | p99 at 20,000 updates/s (ms) | Highest rate (1,000/s) | Checkpoint sync (ms) |
|---|---|---|---|
| No pacing | 7.5 / 6.8 / 6.8 | 79 / 68 / 69 | 130-220 |
| 4 | 1.9 / 3.4 / 3.4 | 55 / 46 / 46 | 40-80 |
| 16 | 2.6 / 4.8 / 2.7 | 62 / 55 / 64 | 30-40 |
| 64 | 4.9 / 4.0 / 4.4 | 66 / 65 / 62 | 30 |

A fixed depth trades latency for throughput, so the depth now follows the backlog (a 256th of the
ranges, from 2 to 128). Starting every 512 KiB, or a second pass before `syncfs`, gained nothing.
Commit `d11df61` has the variants. On a quiet 32-core machine, three runs each:

| | No pacing | Adaptive |
|---|---|---|
| Updates/s | 82,800 / 81,500 / 49,200 | 84,400 / 95,100 / 89,900 |
| Longest update at that rate (ms) | 15 / 19 / 89 | 236 / 220 / 230 |
| p99 commit at 20,000 updates/s (ms) | 4.7 / 5.0 / 4.5 | 3.8 / 3.3 / 4.5 |
| p99 library handoff in the close, desktops at 40 locks/s (ms) | 32 / 18 / 15 | 19 / 15 / 12 |

Pacing costs the longest wait at saturation, where checkpoints are fewer and the log fills.

Wrong guess: that pacing would also fix writes into holes, which is what the close does. At 10,000
updates/s their p99 was 7.3 and 59 ms without it, and 8.7 and 6.2 ms with it. Such blocks are four
times as expensive to write, probably because the host allocates them too.

## Pausing writeback during a burst of OPENs (kept)

If writeback cannot be made harmless, it can wait: the storm lasts a second and the log holds
several. Writeback pauses while OPENs exceed 4,000/s, until three eighths of the log are in use.
20,000 OPEN records and 20,000 first writes in one second, alternating:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| Without the pause | 0.50 / 0.43 / 0.45 | 1.2 / 6.6 / 5.0 |
| With it | 0.29 / 0.32 / 0.30 | 0.55 / 0.55 / 0.69 |

Commit `9147a38` has both. Its effect on the whole close was not measured by itself.

## A short time slice for the commit threads (kept)

A commit sleeps twice and must get a CPU back each time. With two busy processes on its two cores,
a 100 us slice lowered the p99 from 5.3 / 5.9 / 5.6 ms to 1.7 / 1.3 / 1.1 ms. In the close with idle
server cores, no request, the slice and `SCHED_FIFO` could not be told apart (library p99 19 / 15 / 12,
262 / 10 / 32 and 12 / 17 / 16 ms, with up to 1.7 cores taken by the hypervisor). `SCHED_FIFO` needs a
privilege, so it was dropped. Commit `a2e7d0f` has the variants.

## Two stalls that the close found

- Data files were created at their first write. In the storm that took 11% of the server's CPU, made
  worse by journal-less ext4, which skips recently deleted inodes one by one. In the baseline, writes
  stalled for seconds. Data files are now created when the size is set, and the p50 of a write in the
  storm fell to 3 ms (other changes were made in between).
- Set-up and storm together then filled the 256 MiB log during one checkpoint, which stopped writes
  for 0.7 s. The log is now 512 MiB, and the longest write in twelve closes was 0.3 s, usually under
  0.1 s. A larger log would lengthen the worst restart beyond its target of 1 s.

## Not built

Appending data blocks to large
segment files would remove the scattered writes altogether, at the price of a block map for 2 TB and
a garbage collector.

## The close at ten times the files stalled

One server, 400,000 files, 1.5 million locks, and 200,000 requests over 10 s, on a quiet machine (one
run). The history was clean and locks were granted throughout, but no stable write completed for 7.9 s,
and the handoff p99 was 14 s. The arrival rate is that of the ordinary close; only its length differs.

The first 4 s ran at the offered rate. The stall began after about 91,000 updates, and a second one
after 91,000 more: about 360 MiB each time.

Not profiled. The likely cause is that the log fills: each handoff's update is the first write to a
hole in a different file, the ordinary close fits in the 512 MiB log, and 200,000 such writes do not. If
so, the pause of writeback during a burst of OPENs makes it worse, and the 7.6 s stall in
`replication-timing.md` may be the same fault. Next: sample `log_used_bytes` and `blocked_writes_total`
during that run, and slow writers gradually before the log is full.

That was the cause: [write-throttling.md](write-throttling.md) has the trace and the fix.
