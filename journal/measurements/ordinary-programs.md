# Ordinary programs on a mount, against 0.4.0

`scripts/benchmark-mount --mount-only --program PROGRAM`, with 0.4.0 and `d04a6d85` in turn, three times. The server, the mounts and the program shared three cores of an AMD EPYC
virtual machine with a load average of 100 to 210, and its disk. Runs of one version differ by a factor of two, so the gains are rough. They include the store's
faster commit. No quiet machine was free, and no peer was run.

| Seconds | 0.4.0 | `d04a6d85` | Ratio of the medians |
|---|---|---|---|
| **Unix socket, 500 files** | | | |
| `tar -x` | 1.66, 3.61, 2.72 | 1.16, 2.87, 1.22 | 2.2 |
| `rsync -a` | 2.88, 3.71, 3.53 | 1.58, 3.33, 1.79 | 2.0 |
| `git add` | 3.50, 4.39, 4.32 | 2.33, 4.41, 3.10 | 1.4 |
| `cp -a` | 1.53, 3.93, 2.78 | 0.98, 3.09, 1.54 | 1.8 |
| `cp` of 50 MiB | 0.56, 1.07, 0.48 | 0.11, 0.19, 0.11 | 5.1 |
| **Round trip of 0.5 ms, 300 files** | | | |
| `tar -x` | 3.20, 3.01, 4.46 | 2.39, 2.97, 1.93 | 1.3 |
| `rsync -a` | 7.40, 4.95, 5.63 | 2.75, 4.33, 3.79 | 1.5 |
| `git add` | 5.87, 5.81, 6.59 | 7.87, 6.07, 4.19 | 1.0 |
| `cp -a` | 2.93, 2.35, 3.82 | 1.68, 2.35, 1.65 | 1.7 |
| `cp` of 50 MiB | 0.94, 1.07, 1.36 | 0.14, 0.21, 0.13 | 7.6 |

Pair by pair over the socket, `tar -x` gained 1.4, 1.3 and 2.2 times, and `rsync -a` 1.8, 1.1 and 2.0. So the floor of 1.5 needs a quiet run to confirm it.

| CPU time of a record operation, us | 0.4.0 | `d04a6d85` |
|---|---|---|
| Ten every 50 ms | 133, 236, 123 | 71, 85, 91 |
| One every 5 ms | 237, 368, 279 | 194, 247, 320 |

The manual's table is from three later runs of `d04a6d85` beside the other file systems, except for its column with the round trip.
The delay is that of `build/delay_proxy`, which polls, because the test proxy has a resolution of 1 ms.
