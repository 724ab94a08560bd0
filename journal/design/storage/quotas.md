# Exact usage, quotas, and space for overwrites

## Problem

`space_used` counted every write as new blocks, up to the file's size: 1,000 overwrites of one block of a sparse file
reported 4,096,000 bytes. A quota on that would refuse overwrites. The store could not do better, because a write is acknowledged
from the log, long before the apply thread looks at the file's index, and an update reads no index leaf at all.

## Whether a write fills a hole

| Option | For | Against |
|---|---|---|
| The apply thread counts | No new state | Too late to refuse a write, and it needs the leaf that an update avoids today. |
| Look at the index before each write | No new state | A system call and a checksum for each write, and a disk read if the leaf is cold. A truncation would wait for the whole tree, and an unreadable node makes the count wrong. |
| The same, with a bitmap as a cache | Fast once warm | Cold after each failover, when the close can least afford it. Still blocks. |
| One row for each hole | Simple | A 50 MB file that is half filled at random has 3,200 holes: 16 GB for 40,000 files, at 125 bytes a row. |
| One bitmap row for each chunk | Bounded | A dense file of 1 TB that gets one write past its end needs 65,536 rows at once, and parallel writers cause that all the time. |
| **Rows only for the chunks in which a hole begins or ends** | A dense or empty file has none. Any range changes at most two. | A sparse file's overwrite decodes a row. |

Only the last was built; the others' figures are computed. Each row says whether the chunks up to the next row are allocated. The
set is logical, not physical, so `fallocate` can charge a quota, and a later write there cannot fail for it.

A truncation can erase a million rows, which no frame holds. Splitting it into deallocations would let a crash show zeros
at the old size. So its mutation has the data change and the exact count, and names the obsolete rows in the parent row. The next mutations, or the
next primary, erase them.

A row first listed up to 32 runs before it became a bitmap. An existing test of the size of a checkpoint then grew from under 1,000
bytes to 1,080, because a file with 49 runs in a chunk logged 512 bytes. The limit is now 64 runs.

## Migration

One row has the range of file IDs that are not counted yet. Those files keep the old formula. A thread searches one file's index without the lock,
while the mutations of that file are recorded, and then replays them over the result. Retrying until the file is unchanged would never
end for a busy ledger. A restored backup has no such row, so it takes the same path, and backups needed no new data. The row is first
logged when a primary starts to serve, which it does only once no member of 0.4.0 is in sync.

## Usage of a tree

XFS and Lustre store a project ID in each inode. Setting a quota then rewrites every inode, and here each would also enter the history of
every snapshot. All inodes are in memory anyway, so usage is derived: each file has a charge in a hash table, which the one function that
applies operations keeps current, on standbys too. Nothing but the limits is stored, so no crash can make the usage drift.
Charging is idempotent, so the scan for a new quota runs in slices beside the requests.

A directory that moved between trees would need a recount that any user could trigger, so it gets `EXDEV`, as in XFS. A single file moves
with its charge. A link may not bring a file into a tree: the owner of a full tree could otherwise stop the growth of any file that they can
link. An orphan has no link after a restart, so its `parent_id` records its innermost tree.

## Cost

One thread called `write_file` with 64 bytes on 10,000 files of a store on tmpfs, in batches of 1,000 with the other tasks between them, so
the processor's caches were cold. The host had a load of about 65. CPU time of a call in ns, three runs:

| | Old formula | Exact | Exact, with a tree's and a user's quota |
|---|---|---|---|
| Dense, overwrite | 1,562 / 1,677 / 1,682 | 1,755 / 1,732 / 1,841 | 1,936 / 2,078 / 2,408 |
| Dense, new block | 1,204 / 1,115 / 1,221 | 1,232 / 1,180 / 1,254 | 1,693 / 1,722 / 1,822 |
| Sparse, overwrite | 1,545 / 1,710 / 1,848 | 2,351 / 2,781 / 2,973 | 2,747 / 2,778 / 2,711 |
| Sparse, new block | 1,225 / 1,036 / 1,139 | 2,121 / 2,422 / 2,308 | 2,416 / 2,677 / 3,075 |

The microsecond of a sparse file is under the log's mutex. It is probably four cache misses: the hash table, the B-tree and the row's two parts.

With a million files, a new quota took 10.0, 6.9 and 7.5 s and about 150 MiB. Another thread's writes meanwhile had a p99 of 20 to 24 us, against
17 to 21 before. A start charges all files before it serves, so that no quota is ever too low: 5.0 to 5.2 s instead of 3.4 to 3.8.

The close was not timed with and without a quota. At its 35,000 writes a second, the table's difference is under 0.05 cores.

## A full disk

Growth is refused 4 MiB plus 1/32 of the used blocks before overwrites are. An overwrite frees its old block at the next checkpoint, except that a
file's tree keeps up to 320 overridden ones: 2.4% of a 50 MB file. For files of 1 MiB the bound is 12%, so a store that has only such files, all
freshly written, can still use up the margin. Merging eagerly would end that, but costs a sparse file one new leaf for each pointer; it was not built.

- A margin from the size of the file system, like ext4's, would refuse writes on a large shared disk that has gigabytes left.
- The index, not the allocation, decides what is an overwrite there. Otherwise a job could `fallocate` a terabyte and then take the margin.
- The writes in the buffer could overshoot the margin by 32 MiB. Refusing a write for them would give `ENOSPC` while `df` shows space. Instead all writes
  wait for the apply thread once the pending growth reaches the limit.
- The first version missed that three things started only at the old limit, which a job no longer reaches: a checkpoint after each deletion, the
  maintenance thread that this wakes, and the return of the blocks that a killed process had written past the pool's end. The differential test
  got `ENOSPC` after it had freed the space, once just after a restart. They now start at the limit for growth. A refusal also lasts until 2 MiB are
  available, because the estimate varies by about 1 MiB. That failure did not repeat on demand, so its causes are from reading; a unit test has the restart.
