# A commit takes one sync

## Problem

Since the fix of fault 5.7, a commit synced its frame and then a mark, so that damage to an acknowledged last frame could not pass for a
torn write. The median commit wait at 35,000 writes a second was 2.2 times that of one sync. A mark cannot share the frame's sync: it
could then survive a frame that is really torn, and a plain power loss would stop the server. A copy of the frame needs no order.

## Roofline and options

Median microseconds for one commit, from a program that does only the system calls, 600 times each in turn. Direct I/O on ext4 on a virtio disk
without FUA, on one core of a loaded host.

| Protocol | 4 KiB | 64 KiB | 256 KiB | CPU at 64 KiB |
|---|---|---|---|---|
| One write, one sync: the roofline | 114 | 111 | 185 | 24 |
| Frame, sync, mark, sync | 237 | 212 | 283 | 50 |
| Copy in a second file, by a second thread | 171 | 170 | 305 | 38 |
| The same by `io_submit` with `RWF_DSYNC` | 176 | 175 | 310 | 23 |
| Copy in the same file, two writes in turn, one sync | 178 | 179 | 317 | 50 |
| The same by one `io_submit` | 126 | 136 | 265 | 29 |
| **The same by a second thread** | 125 | 141 | 263 | 42 |
| The same through the page cache, with `sync_file_range` | 131 | 166 | 368 | 59 |
| Frame and copy adjacent, in one write | 116 | 136 | 315 | 26 |

In an earlier run on two cores, the second thread took 144, 209 and 301 against 165, 191 and 274 for the mark: waking an idle virtual CPU
can cost as much as the request that it saves. At 1 MiB, every copy was slower than the mark (900 to 1,060 against 653).

- The first guess was a second file, since it shares nothing with the log. Each file needs its own flush, which is most of what the mark costs.
- `io_submit` is the cheapest, but a process that has called `io_setup` takes 47 ms to exit instead of 1. That would delay the failover after a kill.
- An adjacent copy halves the log, and one bad extent takes both.
- Parity, or a stamp in each sector, cannot tell a lost frame from one that was never written. Neither was built.

## Design

A frame of up to 256 KiB is also written 1/32 of the log further on, into space that is free anyway, so the file's layout is unchanged. The distance
exceeds the largest frame, so the next frame's torn write cannot destroy the copy. If the second thread has not begun when the first write ends, the
commit thread writes the copy itself. Larger frames keep the mark, and so do those of a log that is nearly full or has just grown.

A start uses the copy only where it could not tell before: for a damaged frame with no mark and no later frame. Damage that is proven
still stops the start, as it does for any older frame. Repairing that too would cover only the last 1/32 of the log, and was left out.

**What is weaker.** In the 25 ms before `log.mark` follows, damage to the frame and to its copy passes for a torn write. Before, it
took damage to the frame and to `log.mark.copy`. The two copies are 16 MiB apart, but in one file.

**What failed.** With a small log, a copy just after a growth overwrote recent frames that a standby still needed, since those stay where the old capacity put them.

## Result, by itself

`storage_benchmark updates --files 2000 --records 32 --no-reads --seconds 2`, in turn on a loaded host. Median wait of an update in
milliseconds. The roofline is the old program with the mark's sync suppressed.

| Rate | One sync | Frame, then mark | Frame and copy |
|---|---|---|---|
| 35,000/s | 0.38, 0.37, 0.54 | 0.92, 0.84, 0.52 | 0.58, 0.57, 0.61 |
| 5,000/s | 0.35, 0.31, 0.38 | 0.71, 0.65, 0.46 | 0.42, 0.42, 0.44 |

At 35,000 a second the median run is 1.53 times the roofline, down from 2.2, and the goal of 1.3 is missed: the copy's bytes take device time. An earlier
set had 0.71, 0.70 and 0.67 for the mark and 0.58, 0.56 and 0.65 for the copy.

**Cost.** The device gets 14.8 instead of 10.7 KiB for each update, and the second thread takes 3 us for each. The log reaches 3% less far back.
