# Scattered updates of large files

## Problem

The firm's store is 40,000 files of 50 MiB on a pool that is fragmented within hours. The close peaks at 35,000 updates a
second, and the goal is twice that. No benchmark had that shape: 80 dense files have the index but not the checkpoints, and 40,000
sparse ones the reverse.

`storage_benchmark model` now builds the whole index, free-space map and checkpoints of 2 TB. Only the data is folded into 4 GiB.
On four cores of a busy machine it carried 32,300 updates a second, where 80 dense files carried 78,600. So the earlier model had
hidden most of the cost:

- The apply thread took 23 us for each update, against 7 us with 80 files.
- Nearly each update changes another file and frees a block in another region, so a checkpoint had a whole block map and a whole
  bitmap for it: about 800 bytes, and as much again for the compactions.
- A compaction stopped the apply thread for 200 to 300 ms. The write buffer holds 110 ms at the goal's rate.

## Roofline

The device (virtio, `fio`, 32 requests in flight) writes 107,000 blocks of 4 KiB a second at random, 72,000 of 16 KiB, and 1,800 MiB/s in large
requests. That is 7.3 us for each request and 1.9 us for each block. The goal leaves 14.3 us for an update.

With a fifth of the pool free and uniform updates, a region is 37% free when it is reused, so a data block takes 0.63 requests.
A merge of B pointers into 76 leaves writes 76 (1 - e^(-B/76)) + 1 nodes.

| Device time for an update, us | Before | Now |
|---|---|---|
| Log, without its syncs | 2.0 | 2.0 |
| Data block | 6.5 | 6.5 |
| Index nodes | 0.84 nodes among the data: 5.5 | 0.31 in runs: 0.6 |
| Checkpoints | 0.8 | 0.4 |
| Sum, and the ceiling | 14.8: 68,000/s | 9.5: 105,000/s |

The data block is now two thirds of it. Only more free space or cleaning would change that.

## Options

| Option | Nodes for each update | Cost | Decision |
|---|---|---|---|
| 32 pointers wait in memory | 0.84 | | Before |
| 128 | 0.49 | 80 MB | |
| About 240 | 0.31 | 160 MB of memory, and nearly as much to read at a start | Kept |
| 512 | 0.15 | 330 MB; a start takes over 1 s. Saves 0.3 us once nodes are written in runs | |
| One block of pending pointers for each file, in the pool | 0.47 | One more block for each read, and a new kind of block in damage handling, repair and sharing | Not built |
| Four such blocks, each for a range of leaves | 0.26 | The same | Not built: no better than memory |
| Cleaning regions that are 37% free | | Reads and writes 1.7 blocks for each new one, and each moved block changes a pointer | Not built |

Those figures are computed. More waiting pointers needed four other changes.

**A checkpoint has only what is new.** An update adds 52 bytes for its pointer and 12 for the freed block, besides its file's
attributes. A start that inserted each pointer into its map took 2.65 s on a busy machine, 38% of it in those cache misses. Appending
them, sorting each map once, and loading 32 files at a time gave 1.33 s on the same files.

**Compaction takes slices.** Compacting from the old file on another thread would have been simpler, but doubles the memory. A slice
is taken from the live state between checkpoints, so it is of no single position. That is harmless because each change in a record
sets a value, and the new file also gets every checkpoint since the first slice. A failure to stage only ends the compaction.

**Nodes have their own regions.** A leaf lives for minutes and a data block for hours. The allocator takes ordinary fragmented regions
for nodes and keeps data out, so they empty over one turnover of the pool; growing the pool for them would have added a case to the
full-disk accounting. The kind is in the checkpoint, since data would otherwise take the emptiest regions after each start.

**Merges are staggered.** Files that start alike reach a fixed limit within 6% of the same time, which by calculation makes six times
the mean rate of node writes. The checksum of the root now takes up to two fifths off the limit.

The history of a snapshot could refer to only 64 pointers of the previous map, and only within one block, so each old version would
have taken 4 KiB. Both limits now follow the size of the map.

## Results

All runs had four cores of a machine with a load average of 20 to 97 on 32 cores, and shared its disk. The changes were measured together;
their separate gains above are computed.

| The model | Updates/s | Apply thread, us | Checkpoint thread, us | Device writes | KiB | Longest wait | Start |
|---|---|---|---|---|---|---|---|
| Before, 35,000 offered for 20 s | 32,300 | 22.9 | 8.0 | 1.12 | 16.5 | 17 s | 1.1 s |
| After, 460 writers for 15 s | 52,100 | 12.6 | 2.9 | 0.96 | 11.3 | 34 ms | |
| After, 55,000 offered for 20 s | 41,700 | 12.8 | 3.6 | 0.81 | 11.4 | 9.3 s | 0.84 s |
| After, 40,000 offered for 600 s | 40,000 | 11.3 | 3.7 | 0.80 | 11.5 | 975 ms | 1.4 s |

The first row's threads include some of the set-up. In the last run the p99 was 715 ms, and even a recovery record waited for up to 258 ms.
The apply thread alone would allow 88,000 a second. Next: write its blocks on a second thread, which is a fifth of its time, and decode
rows, maps and free space in parallel at a start.

## What it costs

- A replaced block stays allocated until its file's next merge: about 1% of a large file that is updated at random, from 0.1%.
- The first change of such a file after a snapshot copies 4 KB of pointers into a checkpoint, instead of 0.5 KB.
  After 365 snapshots of 40,000 sparse files at full speed, `metadata` had 414 MiB and a cold start took 3.7 s. The archiver had reduced it to 76 MiB a minute later.
- Each batch copies the map of each file that it changes, since readers take no lock. That is about a fifth of the apply thread.

## What did not help

The apply thread is limited by cache misses. Prefetching the rows and maps of 32 mutations at once took it from 13.4 to 12.6 us, one
run each on a busy machine. Finishing each edit while its copy of the map is still cached gave 11.4 us against 11.2 beside it, and was dropped.
