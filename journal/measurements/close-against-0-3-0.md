# The close against 0.3.0, with the faster handoff and commit

The question was whether the close is again as fast as in 0.3.0, which lacked the later safety fixes.
`scripts/close --set files.data_kib=256` ran on 714d785 (0.3.0) and 552a5b1 in turn, on 32 AMD EPYC cores and ext4. All 10 histories were clean.
Waits are in ms, in run order. The first two runs of 0.3.0 were not quiet: the hypervisor took more than 1.2 cores.

| | 0.3.0 | 552a5b1 |
|---|---|---|
| Handoff p99 | 29.2, 44.4, 5.85, 3.70, 3.86 | 3.25, 2.76, 3.35, 3.49, 4.39 |
| Handoff p50 | 2.79, 1.92, 1.01, 0.961, 0.791 | 1.02, 0.896, 0.960, 0.961, 1.04 |
| Handoff p99, library | 26.1, 29.8, 5.68, 3.54, 3.90 | 2.41, 2.15, 2.42, 2.59, 3.29 |
| Handoff p50, library | 2.36, 1.81, 0.964, 0.914, 0.761 | 0.953, 0.842, 0.899, 0.896, 0.973 |
| Handoff p99, mount | 124, 77.4, 7.84, 4.11, 3.29 | 4.82, 4.64, 4.66, 5.08, 6.94 |
| Handoff p50, mount | 6.34, 2.84, 1.31, 1.29, 1.02 | 1.96, 1.58, 1.79, 1.88, 2.10 |
| Desktops' p99 | 168, 101, 7.08, 8.39, 12.6 | 2.88, 2.62, 2.62, 2.88, 3.15 |
| Durable write in the storm, p50 | 4.98, 16.8, 1.57, 2.75, 1.25 | 1.57, 1.44, 1.44, 1.51, 1.64 |
| Durable write in the storm, p99 | 210, 109, 30.4, 13.6, 8.39 | 3.67, 3.15, 3.01, 5.24, 4.19 |
| Server cores in the storm | 6.37, 6.45, 6.78, 6.53, 6.23 | 7.06, 6.90, 7.03, 6.97, 7.17 |
| Most cores in use on the machine | 25.0, 24.2, 24.2, 23.4, 22.0 | 24.0, 23.0, 23.8, 23.4, 24.1 |
| Most cores that the hypervisor took | 3.35, 1.62, 0.12, 0.36, 0.07 | 0.29, 0.02, 0.09, 0.13, 0.31 |

- Among quiet runs, the median handoff p99 is 3.35 against 3.86 ms. The ranges overlap, so this shows parity, not a gain. No run exceeded 5 ms, and the goal of 2 ms is missed.
- The desktops' p99 is 2.88 against 8.39 ms, and the ranges do not overlap. But 0.3.0 was slower here than its earlier 3 ms, with slow durable writes. The cause was not investigated.
- The mount's median handoff is slower, 1.88 against 1.29 ms.
- The server takes 7.0 against 6.5 cores, more in every pair. That misses the required 6 and the goal of 4.5. The increase is not attributed.

Not measured on this build: the comparison with 0.4.0, ten minutes of sustained updates, and the close on an aged store.
