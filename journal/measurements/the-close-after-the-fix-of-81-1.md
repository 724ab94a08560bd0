# The close on a new store after the fix of 81.1

44f131ca, which has [the fix](../bugs/storage/writeback-delayed-commits-on-a-slow-disk.md), against 0.5.0 (0c380e03), each with its own generator. One virtual machine with 32 AMD EPYC cores, Linux 6.18 and ext4 ran nothing else.
Each run was `scripts/close --output DIR` with the default settings: full size, a new store, 1 MiB in each file and seed 1. The versions alternated, without a warm-up.

## Every run

Waits are in ms. An asterisk marks a run that was not quiet: the hypervisor took over 1.2 cores in one of its seconds.

| Run | 1\* | 2 | 3 | 4 | 5\* | 6 |
|---|---|---|---|---|---|---|
| Version | 0.5.0 | 44f131ca | 0.5.0 | 44f131ca | 0.5.0 | 44f131ca |
| **Handoff p99** | 290 | **6.93** | 3.71 | **9.96** | 250 | **26.3** |
| Handoff p50 | 11.4 | 1.47 | 1.18 | 2.10 | 33.4 | 1.90 |
| Library p99 | 63.4 | 6.41 | 3.38 | 9.27 | 241 | 20.9 |
| Mount p99 | 352 | 8.04 | 4.87 | 12.9 | 284 | 32.5 |
| Responsive holders' files handed over, s | 1.366 | 1.004 | 1.001 | 1.010 | 1.309 | 1.006 |
| **Desktops' p99, worst phase** | 31.5 | **5.24** | 2.75 | **7.08** | 151 | **336** |
| Before the storm | 2.23 | 2.23 | 1.77 | 2.23 | 1.90 | 336 |
| In the storm | 31.5 | 5.24 | 2.75 | 7.08 | 151 | 33.6 |
| In the rest of the close | 9.96 | 2.10 | 2.36 | 2.36 | 13.6 | 5.51 |
| After the close | 2.36 | 1.77 | 1.84 | 2.36 | 2.49 | 5.51 |
| Durable write in the storm, p50 | 9.96 | 2.62 | 1.44 | 3.41 | 14.7 | 13.1 |
| Its p99 | 46.1 | 7.86 | 3.54 | 8.91 | 134 | 39.9 |
| Server cores in the storm | 7.23 | 7.57 | 7.20 | 7.93 | 6.23 | 7.56 |
| Mount cores | 1.23 | 1.83 | 1.86 | 1.78 | 1.24 | 1.81 |
| Client cores | 17.5 | 14.5 | 13.9 | 15.7 | 16.4 | 15.5 |
| Peak server memory, MiB | 792 | 412 | 742 | 457 | 750 | 411 |
| Stolen cores in the storm | 2.19 | 0.70 | 0.21 | 0.80 | 4.86 | 0.15 |
| Stolen cores, peak | 5.21 | 0.70 | 0.21 | 0.80 | 4.90 | 0.15 |
| History | Clean | Clean | Clean | Clean | Clean | Clean |

Each history had 12,823,116 holds and 283,912 updates, and no overlap, lost update, invalid read, lost lock or failed call.

These are the stolen cores in each second of the timed work, from `/proc/stat`. The storm is the fourth.

```
1  0.18 0.18 0.16 2.19 3.09 5.21 0.45 1.01 0.45 0.19 0.11 0.06 0.05 0.02 0.06 0.03 0.01 0.02
2  0.04 0.03 0.02 0.70 0.12 0.06 0.03 0.05 0.02 0.02 0.00 0.01 0.02 0.01 0.01 0.01 0.00 0.02
3  0.01 0.02 0.01 0.21 0.06 0.05 0.07 0.13 0.03 0.03 0.03 0.02 0.01 0.01 0.01 0.01 0.02 0.01
4  0.05 0.04 0.03 0.80 0.24 0.14 0.18 0.33 0.25 0.04 0.07 0.06 0.08 0.07 0.10 0.11 0.52 0.71
5  0.02 0.06 0.15 4.86 4.90 2.89 0.75 1.48 0.99 0.09 0.13 0.06 0.06 0.13 0.09 0.30 0.43 0.16
6  0.03 0.02 0.01 0.15 0.03 0.05 0.06 0.14 0.07 0.04 0.05 0.04 0.05 0.05 0.04 0.04 0.03 0.03
```

## What the runs show

**No gain over 0.5.0.** The medians, 10 ms against 250, do not compare the versions, because two runs of 0.5.0 lost about 5 cores to the hypervisor.

**A loss is possible, but not established.** The one quiet run of 0.5.0 had shorter handoff, desktop and write waits than all three of 44f131ca. But runs 2 and 4 lost 0.5 to 0.6 cores more in the storm than it did,
and [an earlier quiet run of 0.5.0](the-close-after-the-speed-work.md#the-runs) had a handoff p99 of 15.7 ms.

**A close on a new store can still be slow on a quiet machine.** Run 6 had the fewest stolen cores in its storm, yet a desktops' p99 of 336 ms before the storm and a median write of 13 ms in it.
The fix of 81.1 acts only during a burst. The disk was not sampled, so the cause is unknown: the run cannot distinguish a slow virtual disk after populating from a stall in the store.

**Memory** is 411 to 457 MiB, against 742 to 792.

A used store, a limited disk, other seeds and a group were not measured.
