# Why a group's commit took milliseconds on tmpfs

## Problem

In the full close on a group of three, with 12 cores and data on tmpfs, the median handoff took over 4 ms, although no disk is involved.
The roofline is a loopback round trip and three copies of 4 KB, under 0.1 ms.

## Cause

`/proc/PID/task/*/schedstat`, read across the storm's first second, shows no mutex and no timer, but run queues:

- The members use 10.8 of their 12 cores. The primary's event loops take 6.2, and the commit path 3.1.
- A commit passed seven threads: event loop, commit, send, receive, the standby's commit, acknowledgement, commit, and then the event loop again.
  Each waited 45 to 130 us for a core on average, and most of them also for their previous batch. The commit took the slower of two such chains.
- A sync on tmpfs is too short to collect a batch. At an eighth of the close nearly every write was its own, at about 150 us of CPU time for each standby.

## Changes

Each row adds to the one above. Cells have three runs of the full close with 256 KiB files, alternating, on 32 otherwise idle cores. The old build ran twice in
each of three rounds; its first round lost CPU time to the hypervisor, and is in parentheses. Commit `33d8e801` has the variants and the script.

| Variant | Handoff p50, ms | Desktops' p99, ms | Cores of the commit path |
|---|---|---|---|
| Commit on all, each batch after the previous local sync | 4.8, 4.8, 4.2, 4.5 (17, 47) | 8.1, 8.1, 7.9, 7.6 (487, 151) | 3.1 |
| A majority, and senders that read the open frame without the commit thread | 2.8, 3.8, 5.3 | 5.2, 7.6, 11.0 | 2.8 |
| Short time slices for the stream's threads, and callbacks on the thread that reads the acknowledgement | 2.9, 3.4, 3.0 | 5.8, 6.3, 5.8 | 3.0 |
| 200 us between batches while one is unacknowledged. Chosen. | 2.7, 2.7, 3.0 | 5.2, 5.0, 6.0 | 2.7 |
| 400 us instead, as the first close on new files | 2.3, 4.9, 2.7 | 4.5, 11.5, 4.7 | 2.5 |

The first row's cores include a few threads outside the commit path, which had no names yet. At an eighth of the close on two cores, short slices alone
cut the sender's wait for a core from 70 to 47 us, and running callbacks in place cut the commit threads' CPU time by 17%.
Neighboring rows overlap, so only the whole gain is established. A single writer never waits for the interval, because its previous batch is acknowledged.

With a standby paused 0.5 s into the storm, the desktops' p99 was 386, 369 and 352 ms before, and is 4.5, 3.4 and 4.7 ms.

**The handoff p99 says nothing here.** It was 44 to 777 ms in the old build and 21 to 277 ms in the variants, far above the 17 ms of other runs. This script
restarts the group before each close, and starts the storm after 2 s. We did not find the cause.

## What remains

The cores are saturated, so the next gain is less CPU time in the event loops, not another handoff. Two ideas were not built:

- The standby's receiving thread could sync by itself. A stalled disk would then block the thread that changes roles.
- An event loop could send its batch itself. A full socket would then block requests.
