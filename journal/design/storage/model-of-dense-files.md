# The model of 2 TB, and the device without the store

## The model filled holes

`storage_benchmark model` creates files of 50 MiB and then builds their index directly. Since `space_used` became exact, the store has counted such files as holes.
A profile showed `plan_fill` in every update: each one rewrote a row of allocated blocks, in the log and in a checkpoint. That row grows to 512 bytes after 64 updates
of its chunk, which at 40,000 a second takes about four minutes. An update of a dense ledger writes no such row.

So the ten minutes with a p99 of 6.6 s did more work than they were meant to, and more as they went on. `1a82feb3` allocates the files. **That makes the benchmark lighter, and is no gain of
the store:** compare later figures with that commit. The third command of the manual, with sparse files, still measures the filling of holes.

## The device

`storage_benchmark pattern` sends the least that this layout needs, by direct I/O and with no store: a group commit of one write and one sync, data in the runs of a region that is 37% free,
and half a block of nodes and checkpoints for each update. If it misses a wait, no store with this layout meets it on that device at that time.

On a busy machine, in consecutive runs past capacity, it carried 47,000 to 66,000 updates a second, and the store before its changes 27,000 to 54,000. At 40,000 a second its p99 was 12 ms over 8 s.

## Considered for less work, and not built

| Idea | Computed gain | Why not |
|---|---|---|
| Half instead of a quarter of free space in the pool | 0.42 instead of 0.63 requests for a block | It takes 500 GB more for 2 TB |
| Grow the pool only during an overload | Sequential writes for an hour | The pool never shrinks again, so it would help a benchmark once and the firm once |
| No copy of a frame under load | 4.3 KiB for each update | A mark's flush takes the device 140 us, and a copy of 100 KiB 70 us. Past capacity, frames mostly exceed 256 KiB and have no copy anyway: the amplification is then 2.4 |
| Change a block map in place if no reader has it | About a sixth of the apply thread | The new pointer may be visible only after its block is written, and snapshots need it earlier. The device is the limit first |
