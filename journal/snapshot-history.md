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

Histories have their own files instead of blocks of the pool. A replica can repair any block of the pool, but not
a history, which holds local addresses. Mixing them would have made a lost pool file unrepairable. Damage to a
history now fails that file's snapshots; the same damage in `metadata` used to prevent the start.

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
