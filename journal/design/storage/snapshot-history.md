# A year of snapshots

## Problem

A snapshot kept the old version of each row and block map in the same in-memory tables as the current
ones. Every full checkpoint encoded them under the apply thread's mutex, every start decoded them, and every
update compared its replaced blocks with all versions of its file.

With 40,000 files and 20 snapshots 60,000 updates apart, on a busy machine: 632 MiB of `metadata`, 1,008 MiB
of memory, a start of 2.7 s, and 161,000 blocked writes in 8 s at 35,000 updates/s. A version is about 700
bytes, so 365 such snapshots are 11 million versions and 8 GB. They cannot be in memory or in a checkpoint.

## Where the versions go

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Keep them in memory as deltas | Still 1.8 GB to load at a start |
| One sorted segment for each snapshot | Cheapest to write. But the scrub, a replica's copy and the release of blocks all want every version of one file, which would be up to 1,000 reads |
| One blob for each file, rewritten | 2 GB of writes for each snapshot at the end of a year |
| One append-only history for each file | One block read and written for each file that changed. It reuses the index, the checksums and the allocator of file data |

Histories have their own files instead of blocks of the pool. A replica can supply any block of the pool, but not
one of a history, which holds local addresses: it has to be [rebuilt](../replication/history-repair.md). Without a replica, damage to a
history fails that file's snapshots; the same damage in `metadata` used to prevent the start.

A move to or from a history is one change of the applied state, so a checkpoint has it or lacks it. That is also
the whole migration: a store of version 2 is one whose versions have not moved yet.

## Freeing a block without reading the history

An update must know whether an old version has the block that it replaces.

- Comparing with the newest old version only is wrong. A repair can rewrite a middle version, so that the
  versions before and after it share a node that it lacks.
- A data block is shared if its change position is at most the start of the newest archived version, as in
  ZFS. A block that a repair recreated can leak this way; `check` frees it.
- For nodes that rule leaks in normal use, because a node had the position of its newest child and not of its
  creation. New nodes now get the position of the merge. For the others, the head of the history has the newest
  archived tree, and a node that is old and not in that tree is compared with the whole history. That is
  exact for stores of version 2 as well.

Deleting a snapshot compares each of its versions with all others, outside the mutex. With 5,000 files and 1,000
snapshots, one deletion took 1 s of the maintenance thread, and the next 996 took 17 s. `check` then found no
leaked block. The history of a directory is rewritten as one piece under the mutex, so millions of removed names in
one directory would pause the apply thread. That was not measured.

## What went wrong

- **The archiver starved.** With 1,000 snapshots taken at full speed, `metadata` still reached 227 MiB and a start took
  1.3 s. A saturated apply thread retakes its mutex before a waiter wakes. From two old versions for each
  current one, the two threads now take turns: 12 MiB and 0.1 s in the same run.
- **The file stayed large** after such a backlog, because it is rewritten at twice the size of its last full record.
  It is now also rewritten when a third of the versions have left.
- **The scrub skipped damage.** To avoid reading one tree for each of 1,000 versions, it skips a tree that the previous
  version has. The damage test at 40 times its seeds found that this "previous" was from before its repair, and at 100
  times that it may be still damaged. It is now the last version that was found intact.

## On separate machines

On the shared development machine, 35,000 updates a second with 365 snapshots reached only 16,000 to 21,000, with a
p99 of 4.6 to 8.1 s; without snapshots, 31,500 and 0.7 s. [Storage](../../../docs/storage.md#speed) has the runs of
a58a217 on otherwise idle 8-core machines. There every run kept the rate.

Four of six runs that began just after the 365 snapshots missed the p99. I suspected cold reads under the mutex. Samples
of the threads' kernel stacks showed none: in the first 2 s the apply thread ran for about half of the time and waited
a fifth of it for the mutex, which the archiver held. The archiver was mostly idle from 2 to 6 s on. The same
stores, opened cold again, had a p99 of 1.3 to 6.9 ms. Daily snapshots should not build such a backlog, but a
snapshot just before the storm does start one pass over the files. Letting the archiver wait while the log has a
backlog came next: see [peaks-of-load.md](peaks-of-load.md).

These figures of 0.2.0, with `--files 40000 --records 64` and skewed reads, were not measured again:

| Figure | Arguments | Result |
|---|---|---|
| Device: 4 KiB write and sync | `device` | 0.11-0.14 ms |
| Device: random 4 KiB reads | `device` | 66,000-73,000/s |
| 30,000 updates/s for five minutes (one machine) | `updates --rate 30000 --seconds 300` | p99 2.3 ms, longest 20 ms; 9.2 KiB written for each |
| Commit of an OPEN's record in that run | | p99 2.1 ms |
| 30,000 updates/s after a snapshot, without a skew (three runs on one machine) | `updates --rate 30000 --seconds 20 --uniform --snapshots 1`, with `--records 16` | p99 3.0-5.1 ms, longest 20 ms |
| Updates, 460 writers | `updates --seconds 8` | 50,000-85,000/s |
| Cold reads, 64 at once | `reads --uniform --clients 64 --seconds 3` | 37,000-86,000/s |
| Start after a kill at 30,000 updates/s | `restart --rate 30000 --seconds 5` | 0.32-0.43 s |
| Start after a kill at the highest rate | `restart --seconds 5` | 0.27-0.78 s |
