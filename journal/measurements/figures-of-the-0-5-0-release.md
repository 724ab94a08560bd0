# The figures of the 0.5.0 release

The questions were which floors the release meets, and how it compares with 0.4.0, 0.3.0, the first working version and NFS-Ganesha. The machines were virtual, with 32 AMD EPYC cores,
125 GiB, Linux 6.18 and ext4. Waits are in ms, in run order. An asterisk marks a run that was not quiet: the hypervisor took more than 1.2 cores in one of its seconds.
Every run is listed, and every history was clean.

## One server, against older versions

The full close with 256 KiB in each file, on 10, 4 and 18 cores, each time on a new store. The versions ran in five rounds, with the seeds 9100 to 9104, and the three releases took turns to be first.
Each had its own server, library and mount, and the same workload file. The old generators got a patch that gives library clients time slices of 0.1 ms, as today's does.

02c81de's own generator has no reads and no data. So that of 0.3.0 was built against its library, with separate calls where today's library combines a lock and a read. It ran in rounds 1, 3 and 5.

| | 0.5.0 (12ba6d03) | 0.4.0 (1abd9cd) | 0.3.0 (714d785) | 02c81de |
|---|---|---|---|---|
| Most cores that the hypervisor took | 3.25*, 0.19, 6.07*, 0.09, 0.03 | 0.69, 0.41, 1.45*, 4.94*, 0.63 | 3.18*, 0.87, 2.57*, 0.40, 0.26 | 0.87, 0.39, 6.37* |
| **Handoff p99** | 47.1, 3.86, 79.9, 2.90, 3.13 | 13.9, 16.7, 25.0, 237, 21.5 | 9.24, 3.23, 5.87, 2.40, 2.45 | 9,637, 9,142, 9,626 |
| Its median; that of the quiet runs | 3.86; 3.13 | 21.5; 16.7 | 3.23; 2.45 | 9,626; 9,390 |
| Handoff p99, library | 15.9, 3.61, 35.9, 2.70, 2.84 | 6.24, 15.6, 9.24, 140, 18.8 | 8.24, 2.90, 4.77, 2.22, 2.22 | 154, 107, 136 |
| Handoff p99, mount | 92.4, 4.96, 129, 4.79, 5.66 | 20.7, 20.5, 52.5, 306, 31.2 | 12.4, 4.01, 8.21, 3.32, 4.91 | 11,013, 10,178, 11,007 |
| Handoff p50 | 3.51, 1.05, 11.0, 1.04, 0.953 | 2.56, 6.08, 3.02, 22.1, 6.04 | 1.73, 0.956, 1.28, 0.885, 0.839 | 61.9, 43.9, 47.8 |
| Handoff p50, library | 3.10, 1.00, 9.82, 0.992, 0.901 | 2.43, 5.76, 2.82, 21.2, 5.76 | 1.61, 0.908, 1.19, 0.852, 0.802 | 56.9, 41.0, 44.0 |
| Handoff p50, mount | 17.6, 1.35, 24.2, 1.40, 1.33 | 4.54, 8.58, 5.03, 53.2, 8.23 | 2.91, 1.36, 2.25, 1.17, 1.14 | 6,081, 6,243, 6,494 |
| **Desktops' p99** | 11.0, 2.62, 26.2, 9.44, 6.03 | 4.19, 10.5, 1,745, 65.0, 11.5 | 6.03, 2.88, 4.46, 2.75, 2.49 | 15,032, 14,496, 15,032 |
| Its median; that of the quiet runs | 9.44; 6.03 | 11.5; 10.5 | 2.88; 2.75 | 15,032; 14,764 |
| Durable write in the storm, p50 | 4.46, 1.31, 12.6, 1.31, 1.25 | 2.23, 4.72, 2.62, 16.8, 4.72 | 2.49, 1.31, 1.90, 1.44, 1.18 | 44.0, 37.7, 39.8 |
| Durable write in the storm, p99 | 15.7, 3.54, 32.5, 2.75, 3.93 | 5.77, 15.2, 9.44, 79.7, 18.9 | 7.86, 3.54, 6.03, 3.41, 4.46 | 96.5, 75.5, 71.3 |
| Server cores in the storm | 6.96, 7.00, 6.53, 7.01, 6.75 | 6.49, 6.22, 6.45, 6.12, 6.15 | 6.42, 6.54, 6.46, 6.49, 6.42 | 9.87, 9.89, 9.80 |
| Server memory without the page cache, MiB | 611, 639, 589, 594, 596 | 340, 375, 414, 394, 390 | 381, 401, 393, 342, 392 | 137, 144, 136 |
| Millions of holds in the history | 12.8 | 12.8 | 12.8 | 4.8, 5.0, 4.6 |

- Against 0.4.0, the handoff p99 is a fifth, and the ranges of the quiet runs do not overlap.
- The floor is 0.3.0's figures, and both are missed. The handoff p99 is 20% higher, and 28% in the three rounds in which both were quiet. The desktops' p99 is higher in two of those three.
- The server takes 7.0 cores against a floor of 6, and half as much memory again as 0.3.0.
- The handoff p99 is 2,500 times lower than at 02c81de, which completed under 40% of the offered operations.

## The burst buffer on one server

The desktops' p99 in the quiet runs above is 2.6, 9.4 and 6.0, against 2.8 and 3.3 before 6709c7b4 raised the burst buffer [for a group](where-the-time-goes-in-a-group.md#the-table).
To test that as the cause, b4e4de42 ran the same close with and without that commit's changes to `src/`. There were six rounds with the seeds 9200 to 9205, each run on a new store, and 128 MiB always ran first.

| | 128 MiB | 192 MiB |
|---|---|---|
| Most cores that the hypervisor took | 0.27, 0.34, 7.27*, 8.08*, 7.45*, 0.04 | 0.39, 14.2*, 7.62*, 8.08*, 8.29*, 0.91 |
| Desktops' p99 before the storm, 0 to 3 s | 1.70, 1.64, 5.77, 1.84, 570, 1.51 | 1.64, 37.7, 3.15, 2.23, 2.49, 2.88 |
| In the storm, 3 to 4 s | 3.01, 3.93, 15.2, 7.34, 79.7, 2.75 | 2.88, 1,950, 28.3, 31.5, 143, 3.41 |
| **In the rest of the close, 4 to 8 s** | 2.03, 1.97, 2.36, 3.41, 6.03, 1.84 | 3.01, 2,080, 11.0, 6.82, 7.60, 6.55 |
| After the close | 2.03, 1.64, 2.03, 3.67, 2.62, 1.51 | 2.23, 126, 2.75, 2.75, 3.01, 1.57 |
| **In the worst phase, quiet runs** | 3.01, 3.93, 2.75, all in the storm | 3.01, 6.55, both in the rest of the close |
| Intervals of 0.1 s from 6 to 8 s with a desktops' p99 over 4, of 20 | 0, 0, 0, 2, 0, 0 | 16, not counted, 20, 2, 20, 4 |
| Handoff p99 | 4.55, 4.37, 29.6, 13.2, 137, 3.15 | 3.78, 1,950, 66.7, 76.2, 177, 4.23 |
| Durable write p99 in the storm | 5.24, 8.91, 19.9, 9.44, 75.5, 6.03 | 3.54, 520, 37.7, 41.9, 109, 6.29 |
| In the rest of the close | 2.75, 2.75, 3.93, 5.77, 16.8, 2.62 | 7.08, 319, 50.3, 13.1, 16.3, 13.6 |
| Server memory without the page cache, MiB | 539, 524, 545, 524, 538, 527 | 591, 637, 600, 595, 603, 592 |

**The larger buffer is the probable cause, in the 4 s after the storm, but these runs do not prove it.** That phase was slower with it in all six rounds, and so were its durable writes in five.
But only two rounds were quiet for both builds. In the first, the worst phases were equal. In the other, the run with 192 MiB lost more to the hypervisor, and was already slower before the storm.

- The guess was that a larger backlog is applied right after the storm. The last round fits it, with 6 to 20 from 4.0 to 5.1 s. The first does not: it had at most 2.6 from 4 to 6 s, and up to 10 from 6 to 8 s. The mechanism was not found.
- The smaller buffer has its own cost. In its quiet runs, the desktops' p99 rose to 4.5, 8.9 and 5.5 in the storm's last 0.2 s, against 2.6 and 3.5.
- The quiet runs' handoff p99s overlap, so one server shows no gain there for about 60 MiB more memory.

Nothing was changed. The next trial is 128 MiB for a server without a group, on a quiet host.

## NFS-Ganesha and the mount

`scripts/benchmark peer --match library` ran in rounds 2 to 4, and `workloads/mount-updates.toml` in each round. All these runs were quiet.

| A second | 0.5.0 | NFS-Ganesha 4.3 | Ratio in each round | Of the medians | Floor |
|---|---|---|---|---|---|
| Lock pairs | 138,248, 153,490, 146,399 | 35,286, 36,572, 33,816 | 3.92, 4.20, 4.33 | 4.1 | 4.4 |
| Their p99 | 4.46, 3.93, 3.93 | 17.8, 17.8, 18.9 | | | |
| Locked durable updates | 67,971, 72,553, 70,306 | 15,026, 15,995, 13,006 | 4.52, 4.54, 5.41 | 4.7 | 5.4 |
| Their p99 | 12.6, 11.5, 12.1 | 92.3, 44.0, 122 | | | |
| Opens with an update on one mount | 13,259, 12,319, 12,899, 12,228, 12,582 | | | | 18,000 |

All three floors are missed. The first two are 0.3.0's [ratios on another machine](close-in-0-3-0.md), and 0.3.0 did not run these workloads here.

## A group, on a contended host

The cases of `scripts/benchmark-group --directory /dev/shm` ran at e23f81d3 on a second machine, in the table's order, each with a new seed. **No run was quiet, so they say nothing about the floors.**
The runs were slow enough to exceed the time for them, which left the last three cases with two runs. The third switchover ran on a second group.

| Fault | Cores that the hypervisor took | Handoff p99 | Library | Mount | Handoff p50 | Desktops' p99 | No write for |
|---|---|---|---|---|---|---|---|
| None, populating | 11.0, 6.06 | 411, 108 | 311, 77.9 | 486, 150 | 66.5, 5.19 | 260, 41.9 | 11, 5 |
| None | 11.1, 4.00, 15.1 | 195, 164, 348 | 179, 54.0, 186 | 221, 228, 425 | 33.7, 12.2, 43.5 | 62.9, 35.7, 143 | 10, 15, 10 |
| Standby killed | 19.1, 16.7, 4.11 | 971, 780, 42.0 | 500, 557, 17.3 | 1,110, 881, 102 | 216, 180, 2.10 | 1,745, 2,953, 9.96 | 35, 15, 6 |
| Standby paused | 18.7, 16.9, 19.4 | 4,307, 16.4, 437 | 3,413, 16.2, 344 | 5,246, 17.0, 491 | 1,398, 1.77, 82.7 | 5,100, 570, 872 | 22, 10, 14 |
| Standby slow | 17.3, 9.41, 11.9 | 932, 657, 607 | 728, 535, 326 | 1,041, 741, 690 | 375, 203, 114 | 1,208, 419, 302 | 38, 8, 7 |
| Switchover | 18.9, 1.75, 16.8 | 6,866, 478, 2,254 | 4,593, 343, 1,659 | 7,199, 513, 2,353 | 3,119, 6.62, 872 | 6,174, 319, 1,544 | 103, 68, 54 |
| Primary killed | 14.4, 12.0 | 5,832, 263 | 3,581, 230 | 6,012, 306 | 2,267, 16.0 | 6,442, 185 | 32, 54 |
| Primary paused | 16.3, 10.4 | 8,419, 793 | 4,821, 695 | 9,579, 842 | 2,175, 316 | 12,348, 638 | 21, 363 |
| Primary and mount paused | 18.4, 3.89 | 12,898, 4,049 | 12,912, 651 | 12,529, 4,081 | 6,069, 33.6 | 12,348, 570 | 350, 439 |

They do show that all 23 histories stay clean with up to 19 of 32 cores missing. Each fault of the primary caused exactly one new epoch, and no other run caused any.
The 21 ms without a write under a paused primary is below the time to detect a pause, and was not explained.

So the manual has the nine quiet runs [with the larger burst buffer](where-the-time-goes-in-a-group.md#the-table) for the undisturbed group, and the [runs of 647641fe](figures-of-0-5-0.md#a-group), before that buffer, for the faults.

## Ten minutes of sustained updates

`storage_benchmark model --files 40000 --records 12800 --uniform --no-reads --cold --seconds 600 --rate 40000` ran once at 1b168d1c, on 8 cores with 32 GiB and a shared virtio disk.
The hypervisor took 67 s of CPU time in all.

| | Result | Floor |
|---|---|---|
| Updates a second; in the worst and the best second | 39,999; 2,343, 62,129 | 40,000 |
| Update p50; p99; longest | 1.4; 6,649; 6,990 | p99 50, longest 1,000 |
| Recovery record p50; p99; longest | 1.4; 47.6; 1,544 | |
| For each update | 44.6 us of CPU time, 0.79 device writes, 14.6 KiB | |
| Longest sync of the log; write-back of blocks; checkpoint | 752; 1,529; 1,640 | |
| Peak memory; start | 1,274 MiB; 1.4 s | |

The rate is held, and the floor's waits are missed by far. The log reached its limit of 385 MiB, and 2.7 of the 24 million writes were blocked. The device stalled for up to 1.6 s,
so it may be the cause. That was not separated.
