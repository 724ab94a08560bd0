# The queue of writes was its own bottleneck

## Problem

The close with `desktops.update_fraction = 0.1` offers about 60,000 durable updates a second before the storm. On tmpfs, where no device is the limit, the server completed 47,000 to 59,000 until the storm,
and then stayed at about 20,000, with more than half of its cores idle.

The guess was the apply thread, but a profile showed 0.47 of a core for it, and 0.7 for `store-admit`, which pauses for 0.5 ms after each round. A woken write ran its whole compound on that thread. While the
queue is not empty, every new write joins it. So one stall moved all writes to one thread, whose rate was below the offered one, and the queue never emptied.
`storage_benchmark` could not show this: its retry takes 7 us, and a compound's about 35.

## Options

| Option | Result |
|---|---|
| Let a new write pass the queue if there is room for both | Not built. With 3,400 writers the queue exceeds the commit window, so nothing would pass |
| Let it pass if there is room beyond one round of the queue | Not built. Queued writers would wait for many turns of the others |
| **Run the retry as a task of the request's connection** | Kept: `dc6924e5`. Reservations already allow for a retry on another thread |

## Measurements

The full close, shortened to 7 s, with 256 KiB in each file on tmpfs, and 10 server cores. Each pair has one seed, and every history was clean. Waits are in milliseconds.

| Pair | Retry on | Writes a second: in the storm; in the next 3 s | Write p50; p99 in those 3 s | Handoff p50; p99 | Desktops' worst p99 | Stolen cores: in the storm; at most |
|---|---|---|---|---|---|---|
| 1 | One thread | 41,700; 24,400 | 168; 285 | 86; 784 | 4,295 | 0.4; 1.7 |
| 1 | The loops | 51,500; 64,100 | 44; 143 | 114; 473 | 1,812 | 1.3; 1.6 |
| 2 | One thread | 10,700; 14,700 | 453; 604 | 913; 2,870 | 6,711 | 11.7; 13.7 |
| 2 | The loops | 50,900; 38,500 | 76; 226 | 111; 657 | 3,490 | 4.9; 13.6 |
| 3 | One thread | 19,600; 18,500 | 302; 436 | 276; 1,683 | 5,369 | 0.2; 0.3 |
| 3 | The loops | 14,800; 22,500 | 101; 738 | 1,921; 2,724 | 5,906 | 14.2; 16.3 |

Only the first pair had like conditions. There the rate past capacity is 2.6 times as high.

## What remains

The goal of a 10 ms handoff past capacity is missed. In one run before this change, with a handoff p50 of 147 ms, 134 ms passed before the clerk could begin: each of its threads was waiting for its own earlier write.
With 3,400 writers in order of arrival, a write waits 3,400 turns, which is 53 ms at 64,000 a second. Only more capacity, or a priority for the writes of some clients, would change that.
