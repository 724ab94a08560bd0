# The figures of 0.5.0

The question was what the changes from 46df38b4 to 647641fe gain together, and which floors the result meets. The machines were virtual, with 32 AMD EPYC cores, Linux 6.18
and ext4. Waits are in ms, in run order. An asterisk marks a run that was not quiet: the hypervisor took more than 1.2 cores in one of its seconds. Every completed run had a clean history.

Two commits change the benchmark and not the product: f34b19d6 gives the generator's library clients short time slices, and d04a6d85 gives the mount four cores beside a group.
The baseline, 300fbbbc, is 46df38b4 with both. Commit 73e7a3e8 adds the script that ran the cases to 647641fe.

## One server

The full close with 256 KiB in each file, on 10, 4 and 18 cores. The builds ran in turn, each time on a new store, with the seeds 701 to 705.

| | Baseline | 647641fe |
|---|---|---|
| Most cores that the hypervisor took | 0.07, 2.82*, 0.18, 16.3*, 0.33 | 0.19, 7.72*, 1.40*, 1.50*, 0.55 |
| Handoff p99 | 7.02, 3.69, 5.17, 46.6, 3.77 | 3.64, 102, 6.02, 5.74, 4.47 |
| Handoff p99, library | 4.55, 2.48, 3.19, 35.4, 2.75 | 3.24, 77.7, 4.61, 4.38, 3.61 |
| Handoff p99, mount | 10.3, 5.81, 11.5, 58.4, 10.0 | 5.11, 154, 8.48, 8.01, 6.60 |
| Handoff p50 | 1.05, 0.987, 1.12, 7.96, 1.12 | 1.16, 10.3, 1.36, 1.42, 1.24 |
| Handoff p50, library | 0.963, 0.924, 1.04, 6.96, 1.04 | 1.09, 8.58, 1.28, 1.31, 1.16 |
| Handoff p50, mount | 2.59, 2.13, 2.14, 17.2, 2.31 | 1.71, 31.8, 2.15, 2.33, 1.94 |
| Desktops' p99 | 6.29, 2.88, 3.28, 386, 3.15 | 2.75, 48.2, 4.46, 5.24, 3.28 |
| Durable write in the storm, p50 | 2.62, 1.51, 1.64, 8.39, 1.70 | 1.38, 10.5, 1.77, 2.03, 1.51 |
| Durable write in the storm, p99 | 8.13, 3.67, 4.46, 31.5, 3.93 | 3.80, 56.6, 7.34, 7.08, 4.46 |
| Server cores in the storm | 6.94, 7.14, 7.39, 6.64, 7.27 | 7.26, 6.40, 7.16, 7.08, 7.20 |
| Most cores in use on the machine | 24.5, 24.0, 24.8, 26.3, 24.8 | 24.3, 26.1, 24.7, 24.8, 24.5 |
| `workloads/mount-updates.toml` after each close, a second | 12,381, 14,857, 14,578, 11,610, 11,675 | 13,815, 12,009, 12,549, 13,621, 12,761 |

- No gain of the handoff p99 is shown: the medians are 5.17 and 5.74, and the ranges overlap. The two quiet runs are near the floors of 4 and 3 ms, and the median of five misses them.
- The server takes 7.2 cores as before, against a floor of 6. [The estimate](../design/server/storm-cpu-time.md) of 6.4 was wrong.
- In quiet runs the mount's p99 is lower, 5.1 and 6.6 against 10.0 to 11.5, although a baseline run that was not quiet had 5.8.
- The library's p50 is higher in every pair, by 12 and 13% in the two quiet pairs. [Later runs](../design/server/storm-cpu-time.md#each-change-reverted) did not confirm that.
- The suspected regression of the mount's rate did not appear: 12,761 against 12,381, in quiet runs. The floor of 18,000 is missed.

## A group

`scripts/benchmark-group --directory /dev/shm`, 647641fe only, on 12, 4 and 16 cores of a second machine. One group ran the cases in the table's order three times, each close with a new seed.
The benchmark's own timeout of 760 s ended the last close.

| Fault | Handoff p99 | Library | Mount | Handoff p50 | Desktops' p99 | No write for | Cores that the hypervisor took |
|---|---|---|---|---|---|---|---|
| None, populating | 15.2 | 9.26 | 21.5 | 2.04 | 6.29 | 3 | 1.40* |
| None | 52.7, 41.9, 16.6 | 27.1, 17.1, 14.0 | 102, 65.2, 28.0 | 4.53, 2.10, 2.58 | 15.7, 10.5, 8.39 | 5, 9, 8 | 0.93, 0.13, 0.47 |
| Standby killed | 12.9, 18.1, 25.2 | 11.1, 17.4, 26.4 | 15.8, 20.4, 13.0 | 2.27, 2.41, 1.92 | 7.60, 8.39, 9.96 | 6, 8, 13 | 0.91, 0.16, 0.13 |
| Standby paused | 11.4, 9.75, 5.83 | 7.03, 4.48, 4.14 | 15.7, 14.2, 7.64 | 2.31, 1.48, 1.56 | 6.29, 4.46, 4.06 | 5, 9, 4 | 1.70*, 0.12, 0.28 |
| Standby slow | 45.2, 48.9, 10.8 | 37.0, 21.9, 7.30 | 59.3, 93.5, 15.7 | 10.4, 2.33, 1.79 | 23.1, 9.96, 6.29 | 14, 8, 7 | 1.06, 0.65, 0.17 |
| Switchover | 516, 438, 278 | 462, 412, 260 | 561, 478, 295 | 3.56, 4.50, 2.97 | 419, 369, 193 | 71, 84, 66 | 1.56*, 0.13, 0.06 |
| Primary killed | 289, 276, 277 | 260, 267, 249 | 327, 295, 297 | 8.33, 13.2, 4.50 | 210, 210, 193 | 66, 59, 68 | 0.38, 0.14, 0.04 |
| Primary paused | 757, 707, 638 | 731, 710, 626 | 793, 654, 661 | 12.1, 5.40, 5.87 | 671, 604, 537 | 440, 410, 433 | 0.36, 0.14, 0.06 |
| Primary and mount paused | 4,115, 4,032 | 709, 690 | 4,156, 4,073 | 54.7, 5.80 | 604, 604 | 397, 382 | 0.18, 0.08 |
| `--threads=6` on another group, populating | 793 | 471 | 890 | 137 | 453 | 8 | 7.42* |
| `--threads=6`, no fault | 62.8, 39.7, 69.6 | 45.7, 35.7, 23.4 | 97.4, 53.7, 116 | 9.04, 8.37, 3.72 | 18.9, 18.9, 11.0 | 10, 8, 8 | 7.76*, 2.93*, 8.44* |

- The undisturbed group misses its floors of 5 and 7 ms by far. It is faster with a standby paused, which suggests that the members compete for their 12 cores.
  Each undisturbed run also follows the populating run or a failover, and that effect was not separated.
- A standby's faults are within twice the undisturbed p99, but that is a weak bound while the undisturbed p99 is so high.
- A killed primary meets its floor of 400 ms, a paused one its 1 s, and with the mount the other clients meet their 2 s. A switchover misses its 250 ms.
- The runs with six loops prove nothing, because the hypervisor took 3 to 8 cores.

## Ordinary programs

`scripts/benchmark-mount --files 1000` on the second machine, in turn with 0.4.0. The second column is how long the machine's CPUs waited for the host's during the run.

| Build and workloads | Waited, s | `tar -x`, s | `rsync -a`, s | CPU time of a record operation in bursts of 1 and 10, us |
|---|---|---|---|---|
| 0.4.0, only these | 12.3, 10.9, 0.05 | 7.00, 8.53, 3.53 | 10.04, 12.65, 4.90 | 329, 309, 227; 332, 374, 233 |
| 647641fe, only these; the third run's output was lost | At most 1.8, unknown | 3.39, 3.16 | 3.25, 5.94 | 269, 214; 104, 99 |
| 647641fe, all | At most 1.8, unknown, unknown | 2.62, 2.82, 2.44 | 3.41, 5.19, 3.19 | 186, 188, 125; 97, 93, 103 |

The medians give gains of 2 to 3 times, but the host disturbed two runs of 0.4.0. Its quiet run, against the full run just after it, gives 1.45 for `tar -x` and 1.54 for `rsync -a`.
So both are about at the floor of 1.5, by one pair. The manual's table has the medians and ranges of the full runs.

## Not measured

The group on the baseline or on disks; the close with ACLs and a quota, on an aged store, with 5% writes, with TLS or on five cores; and ten minutes of sustained updates.
