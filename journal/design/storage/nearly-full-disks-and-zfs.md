# Nearly full disks, and file systems without non-blocking reads

## Overwrites near the limit

With 45 MiB free, overwriting the same 10 MiB again and again gave `ENOSPC`. Each overwrite takes a new
block, and the old one is free only after a checkpoint, which was due after 128 MiB of log. The space
monitor counted those blocks as used.

They now count as available when it decides whether to refuse, and as used when it decides whether to
wait. A checkpoint is due as soon as nothing else is spare. Two more false refusals were possible, found by
reading: the monitor could query the file system between a batch's write and the update of the counters,
and the 8 MiB that are allocated ahead of a growing pool counted as neither free nor the pool's.

The first test of a real server passed before the fix. Its log had 16 MiB, so it checkpointed every 4 MiB.

## ZFS

A request thread reads with `RWF_NOWAIT`, and parks the request if that fails. Where the flag is
unsupported it simply blocked. No ZFS was available, so a preloaded library imitates it in the tests.

| Option | Result |
|---|---|
| Treat every read as a miss | The retry after the prefetch misses too |
| Hand the prefetched bytes to the retry | A file that changes meanwhile invalidates them, so a busy file starves |
| `mincore` on a mapping that is never accessed | Right for overlayfs and tmpfs, for one system call, which the failing `preadv2` cost before. ZFS caches outside the page cache, so it would never hit |
| `mincore`, and a FIFO of the blocks that blocking reads loaded | Chosen |

The first FIFO had a race: a slow load could keep the old contents of a block after its reuse. A reader
would only have repeated the read, but the apply thread would have marked the block lost. A load now
registers first, and a write cancels it.

`fallocate` reserves nothing on ZFS, and zeros are not stored. A file whose block count is too small after the
call is filled with random bytes. A growth of the log is not; it takes at most a quarter of the free space.
Data files of format version 1 are still read with blocking calls until they are migrated.
