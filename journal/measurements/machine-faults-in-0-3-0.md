# Faults on separate machines, in 0.3.0

The manual had these figures until [newer ones](where-the-time-goes.md#a-group-of-three-on-separate-machines) replaced them. Version 0.3.0 took a second to replace a primary, and stopped waiting for a late standby after 0.1 s.

Five groups form one namespace on separate virtual machines, with members of 4 or 8 cores, three etcd members, and a
round trip of 2 to 4 ms. Each group's volume has a tenth of the close, from its own machine:

```sh
rangefs-load run workloads/close.toml --scale 0.1 --set files.data_kib=256 --set duration_seconds=9 \
    --set 'files.volumes=["/v1","/v1"]' --server ROOT_GROUP_ADDRESSES --reuse-files
```

Naming the volume twice makes the mount connect to all groups at its start. A run is one group's close. No history had an
overlap, a lost update, a lost lock or a failed call.

## A machine fails in the storm

| Failure | Runs | No new lock for, s | Waits are normal after, s | Handoff p99, ms | Desktops' p99, ms |
|---|---|---|---|---|---|
| None | 17 | under 0.1 | | 8 to 36 | 7 to 42 |
| The primary is cut off | 3 | 1.08 to 1.22 | 1.6 to 1.9 | 1,400 to 1,490 | 1,340 to 1,410 |
| The primary loses power | 3 | 1.11 to 1.15 | 1.7 to 1.9 | 1,200 to 1,310 | 1,210 to 1,340 |
| The primary and etcd's leader are paused | 5 | 1.14 to 1.22 | 1.5 to 1.8 | 1,330 to 1,480 | 1,140 to 1,410 |
| The primary is paused, with a quarter of the close | 3 | 1.17 to 1.22 | 1.9 to 2.1 | 1,500 to 1,650 | 1,340 to 1,540 |
| A standby is cut off | 3 | under 0.1 | 0.1 to 0.2 | 17 to 24 | 71 to 75 |
| A standby and etcd's leader are paused | 5 | under 0.1 | 0.1 to 0.9 | 12 to 608 | 63 to 604 |
| etcd's leader is paused | 5 | under 0.1 | 0 to 0.6 | 13 to 76 | 10 to 40 |
| A machine with a quarter of the desktops is silent for 8 s | 3 | under 0.1 | | 8 to 14 | 7 to 13 |
| All three members lose power, and restart after 1.4 to 2.1 s | 6 | 2.6 to 3.3 | 3.3 to 4.4 | 2,800 to 3,390 | 2,820 to 3,490 |

- The time without a lock is that of four further clients of the group. Waits are normal from the first second in which
  each 100 ms has a desktops' p99 below 60 ms. The targets for one machine are 1.5 s and 3 s.
- Desktops keep their locks and caches through a failover, and stop only at a write or a read that misses the cache. Each
  held lock is reclaimed once, and the run has 2% more requests.
- The silent machine's own files wait for it, here up to 8.6 s, and for a lease if it stays away. They are not in its row's p99.
- Other volumes do not notice: their handoff p99 was 9 and 10 ms while three groups lost their primaries. The exception is the
  root group's primary, because a mount [looks up each path through `/`](../../docs/cluster.md). The batch jobs then raised the other
  volumes' handoff p99 to 0.6 to 0.9 s, while the library's stayed at 8 to 27 ms.
- A power loss discards the machine's unsynced writes. The stores had snapshots, and `rangefs check` passed on all of them.

## A member slows down

The slowdown begins 3 s before the storm. Cells have the median p99 and its range, in milliseconds.

| Slow member | Runs | Within 1.5 times | Handoff | Desktops, in the storm | Desktops, in the 3 s before |
|---|---|---|---|---|---|
| None | 17 | 13 | 14 (8 to 36) | 14 (7 to 42) | 9 (5 to 27) |
| Standby: packets delayed by 50 ms | 5 | 4 | 9 (8 to 263) | 9 (8 to 109) | 8 (8 to 19) |
| Standby: 10% of its packets lost | 5 | 5 | 9 (6 to 15) | 7 (6 to 9) | 8 (5 to 13) |
| Standby: 200 disk operations/s | 5 | 5 | 9 (7 to 21) | 8 (6 to 21) | 9 (7 to 14) |
| Standby: stopped for 30 ms of every 60 | 5 | 5 | 11 (6 to 13) | 9 (6 to 11) | 8 (6 to 10) |
| Primary: the same delay | 4 | 1 | 18 (12 to 45) | 17 (12 to 40) | 361 (319 to 419) |
| Primary: the same loss | 3 | 3 | 13 (11 to 15) | 10 (10 to 11) | 487 (352 to 570) |
| Primary: the same disk | 3 | 3 | 12 (10 to 12) | 10 (9 to 11) | 168 (168 to 193) |
| Primary: the same stops | 3 | 3 | 10 (8 to 11) | 9 (9 to 10) | 71 (52 to 84) |

A run is within the target if both p99s of the storm are at most 1.5 times its group's undisturbed median. `health` named
the member in every run. A primary handed over after 0.8 to 1.8 s.

If the slowdown begins 0.2 s into the storm, five runs of each kind have these p99s:

| Slowdown | Standby: handoff | Desktops | Primary: handoff | Desktops |
|---|---|---|---|---|
| Delay | 12 to 27 | 44 to 59 | 858 to 1,288 | 705 to 1,040 |
| Loss | 12 to 90 | 10 to 143 | 712 to 2,440 | 319 to 2,819 |
| Disk | 11 to 35 | 48 to 63 | 148 to 1,247 | 235 to 1,141 |
| Stops | 11 to 33 | 13 to 57 | 45 to 302 | 40 to 75 |
