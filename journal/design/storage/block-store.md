# The block store

## Problem

Format version 1 kept one sparse file for each ledger, and overwrote it in place. Three things were
wrong, and one layout had to settle them all.

- It served damage as data. A flipped bit, or a shortened or deleted data file, went to clients, into
  backups and to new replicas, while the health check said ok.
- With 30,000 durable writes a second, the handoff p99 was 574 ms instead of 6.7 ms.
- It had no snapshots, and could not tell which blocks of a file had changed.

## Roofline

Three virtual machines, each with 8 cores of an AMD EPYC, 32 GiB and ext4 on a virtio disk. They share
their hosts with others: the second one had up to a core stolen in the later runs, and is the worst in
almost every table. `storage_benchmark device`:

| | Machine 1 | 2 | 3 |
|---|---|---|---|
| 4 KiB write and sync, median | 0.11 ms | 0.14 ms | 0.12 ms |
| 256 KiB writes and syncs | 1,509 MiB/s | 1,258 | 1,065 |
| Random 4 KiB reads, 64 at once | 65,900/s | 73,300 | 73,000 |
| Random 4 KiB writes, 64 at once | 64,300/s | 75,000 | 72,500 |

An update is written twice, to the log and to its block: 8.3 KiB, or 243 MiB/s at 30,000 a second. That
is a fifth of the sequential bandwidth. Written at random, the same blocks take 40 to 47% of the device's
requests, and every log sync queues behind them. So the layout should write sequentially, and its index
must not cost a further request for each update.

## Three layouts

All three ran behind the same log, write buffer and load. Commit `f4b1af3` has the two prototypes, in
`tests/storage/benchmark/layouts/`. They checkpoint no attributes, have no snapshots and cannot recover,
which favors them. The block store is the whole product.

- **In place.** The data files of version 1 with their paced writeback, and a dense table of checksums.
- **RocksDB 7.8** with blob files and garbage collection, one key for each block, and no log of its own.
- **Block store.** Copy-on-write blocks in a pool, behind one tree for each file.

An update reads a 4 KiB record, changes it and writes it durably. 20,000 files are chosen with a Zipf
skew. Each machine ran the layouts in a different order. Times are from the scheduled arrival, in ms,
for machines 1 / 2 / 3.

| Load | In place | RocksDB | Block store |
|---|---|---|---|
| Dense, 10 GiB, 30,000/s for 20 s: p99 | 9.9 / 16.6 / 10.4 | 37 / 1,413 / 1,293 | 4.0 / 8.3 / 4.1 |
| The same: longest | 51 / 96 / 75 | 57 / 1,441 / 1,356 | 11 / 24 / 20 |
| The same: CPU for each update, us | 90 / 90 / 96 | 98 / 107 / 113 | 54 / 62 / 60 |
| The same: KiB written for each update | 10.3 / 10.7 / 10.3 | 11.5 / 11.5 / 11.6 | 8.8 / 8.7 / 8.8 |
| Dense, 460 writers: 1,000 updates/s | 45 / 47 / 43 | 40 / 26 / 27 | 63 / 50 / 56 |
| Holes of 50 MB files, 30,000/s: p99 | 10,001 / 14,684 / 23,092 | 1.7 / 15.9 / 1.8 | 2.6 / 611 / 4.3 |
| 10 GiB in 5 GiB of memory, no skew, 20,000/s: p99 | 132 / 116 / 68 | Did not keep up | 10.6 / 3,107 / 5.0 |

The two bad runs of the block store were on machine 2, while its host was busy. The apply thread was
their likely limit: see [below](#the-apply-thread).

RocksDB's reads are unfair to it in one way: it cannot read the page cache without the risk of
blocking, so the prototype reads on the thread that issues the load. A server would need a thread
handoff for nearly every read. Without reads, on machine 3, its p99 at 30,000/s was 22.6 ms over a
minute, it reached 49,000 updates/s with a longest wait of 1.9 s, and 10 GiB of data took 19.5 GiB.
It was the best on holes, where it has nothing to clean. It also could not run in the deterministic
simulator.

In place loses on holes, where ext4 allocates a block and dirties an inode for each write. It would
also need more for correctness than the prototype has: after a crash, a block can be newer than its
checksum, so a partial write could not verify the rest of its block without logging all of it.

The block store won or tied everything else, and snapshots, changed ranges and the detection of lost
writes follow from its structure.

## Decisions inside it

**The checksum is in the pointer.** A checksum beside the block passes a stale block, which is what a
lost write leaves. The pointer also has the position of the block's last change, and a node has the
latest of its children's. "What changed since position P" then reads only the nodes that changed.

**Up to 32 pointers stay outside the tree.** A 50 MB file has a root and 76 leaves. Random updates would
each rewrite a leaf and often the root: 8 KiB more for each. The file's row in the checkpoint takes the
new pointers instead, and 33 move into the tree at once. The measured total is 8.8 KiB for each update
with one leaf for each file, and 11.0 KiB over 76 leaves, against the 8.3 KiB of the data alone. Other
limits than 32 were not tried. The cost is memory, 16 pointers for each file on average, and space: the
tree keeps a block that such a pointer overrides. For files of 256 KiB that was 30% of the data; for
50 MB it is 0.1%.

**No cleaning.** Moving a block would mean rewriting its pointer in every snapshot. New blocks come from
the 4 MiB region with the most free blocks, or from the end of the pool while less than a quarter is
free. At worst, writes become as random as those in place, without their inodes and descriptors. The
table above is that worst case, by accident: the first rule let the pool grow only while a tenth of the
file system was free, and these file systems report 252 GB, of which 24 are available. The rule now
compares the pool's free space with the file system's. With it, on 40,000 files, 460 writers did 85,000 /
50,000 / 72,000 updates a second. The price of no cleaning is that a ledger that is updated at random
is scattered, so that a cold scan runs at the device's random read rate.

**No reference counts.** Versions of a file share a block only at one index. One function therefore
frees everything: it walks the old tree beside the remaining versions, and skips each subtree whose
address is equal. Overwrites, truncations, deletions, the deletion of a snapshot and the migration all
use it. `check_allocation` recomputes the free-space map, and the random tests call it after each crash.

**Readers take no lock on blocks.** A replaced block is reused only after the next checkpoint. A reader
that is that slow fails the checksum, sees that the file has a newer map, and repeats the read.

**A partial write to a damaged block marks it lost.** Computing a new checksum over the unverified rest
would turn damage into data.

**A repair needs no agreement on a position.** If the checksum is known, any replica's block that has it
is right. If it is not, because a node was damaged, the two sides exchange the position of the block's
last change, and each checks that the other's is in its own history.

**A replica's copy is at one position.** Version 1 copied files while they changed and interleaved the
log, so heavy writing failed it. A pinned position cannot be failed. If the log has wrapped by the end,
a second copy carries only the blocks that changed meanwhile.

**LMDB is gone.** Every row was loaded at start-up and never looked up, so a B-tree gave nothing, and it
trusts its file: a truncated one gave SIGBUS. Checkpoints are now checksummed records in one file.
Reading version 1 takes a bounds-checked reader of 150 lines instead of the library.

**The log has a mark.** Recovery told damage from a torn write by finding a later frame within 8 MiB, so
a longer hole passed for the end of the log. Scanning all of it would add seconds to each start, and
would still miss damage that reaches the end. A second file now records, every 25 ms, how far the log
is durable. It replaces the empty frame that confirmed the last one after 200 ms.

**A sync waits for a waiter.** An SQLite commit through the mount started 14.8 syncs for the 6 that it
awaited, and each awaited one first queued behind another. A frame now waits up to 5 ms for a reply that
needs it. Not measured by itself.

## The apply thread

The first five-minute run was on target: p99 2.3 ms and 19.7 ms at most, through 317 checkpoints. The
same without a skew on machine 2 had a p99 of 246 ms, and one minute with a snapshot on machine 3 had
542 ms. Recovery records were fast meanwhile, so the log was not the cause: writers waited for the
write buffer.

Wrong guess: that writeback was behind. The apply thread was running in 72 to 85% of the samples, and
42 to 46% of its time was in the kernel's page allocator. A growing pool takes new page cache, and a
virtual machine's first use of a page is a fault in the host, about 15 us here.

| Change | Evidence |
|---|---|
| Another thread allocates the next 8 MiB of the pool and of its page cache | The allocator fell to 0.6% of the apply thread's time. Filling a new store took 1.6 to 3.2 s for each GiB, from about 4.4 in earlier runs |
| A hash table finds the current version of a row or map; a write compares only the pointers that it replaces | B-tree lookups had been 32% of the remaining time, and that comparison 8%. On a loaded machine, 16.9 us for each update became 12.3 |
| A checkpoint's record is allocated before the apply thread is stopped; more log buffers are kept | Reasoned from the same cost of a page fault. Not measured by itself |

The first change alone did not remove the waits (p99 242 / 1,140 / 627 ms with a snapshot and no skew).

All three together were timed only on another, larger machine, on 8 of its cores, where the fault does
not show: 30,000/s for 20 s with a snapshot and no skew, alternately. The p99 was 5.9 / 4.0 / 3.2 ms
before and 5.1 / 3.4 / 3.0 ms after, which is within the noise, and no write waited for the buffer in
either. The host's CPU time for the whole run rose by 9%. So the changes give the thread about twice
the headroom by its profile, but that they end the waits on the smaller machines is not shown.

## Size at 2 TB

| | Computed or measured |
|---|---|
| Index nodes | 11.8 GB, 0.6% of the data, in the page cache. If a file's nodes are not cached, a read takes three requests instead of one |
| Free-space map | 1 bit for each block: 85 MB in memory, with a quarter of the pool free |
| Rows and block maps of 40,000 files | About 65 MB in memory |
| Full checkpoint record | 114 MiB; a record of 30,000 updates has 20 MiB |
| Start-up, without the log | 0.49 / 0.55 / 0.57 s for the longest `metadata`, 236 MiB; 147 MiB resident, 256 at the peak |
| Pause of the apply thread | 95 to 190 ms at a checkpoint and 190 to 300 ms at a full one. The write buffer holds 260 ms of 30,000 updates/s |

The last three are from a synthetic state with that map, every region fragmented, and no data, before
the last two changes above. No disk here holds 2 TB. With the log's 0.3 s, a restart at that size is near
the target of 1 s. The first version took 2.2 s on a loaded machine: it sorted each region once for every
record that named it, and compacted at three times the size of a full record instead of two.

## Migration

Computing checksums and leaving the data where it is would have read 2 TB once instead of copying it,
but would have kept two layouts for ever. Instead, a block map can say that its unwritten blocks are
still in the old file. The store serves at once, and a thread copies each file from its end and
shortens it after a checkpoint.

The trap is that an old data file can be ahead of its checkpoint. Repeating its writes is harmless, but
a file that the log later truncates is already short, and would look damaged during the replay. The
import reads the log's truncations first.

## Tests

- Three seeded tests compare sparse files with a model: under power loss, across stale, diverged and
  interrupted replica copies, and under random damage. The last one found the only design error. The
  scrub skipped blocks of a snapshot that were older than the previous snapshot, but a lost block keeps
  its old position. It now skips a block only if the previous version has the same pointer.
- The log fuzzer also damages the pool now, and no longer accepts a lost record as a torn write:
  77,596 inputs in 150 s, under ASan and UBSan, with no failure.
- 11 power losses of an emulated machine with ext4 lost none of 38,568 acknowledged changes.
- A migration of 2.8 GiB, written by version 0.1.0, went through 4 power losses of a virtual machine.
  All 60 files had their original SHA-1.
- After each of 10 power losses of a virtual machine under load the server started, and `check` then
  reported nothing in 2.5 GiB. The load's own comparison did not finish within the 60 s that it was
  given, for a reason that was not found, so that run proves less. With kills instead, on one machine,
  it compared 0.9 GiB in 3 s. That `check` took 55 s, one block at a time; it now
  reads 32 files at once.
