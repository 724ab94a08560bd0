# The close after the losses of 0.4.0 were closed

The question was whether the typed tables, the single mutation path, the kernel client's guard and the mount's fence had made the close slower.
`scripts/close --set files.data_kib=256` ran on 1abd9cd (0.4.0) and 0774a03 in turn, on 32 AMD EPYC cores. All 20 histories were clean. Waits are in ms, in run order.

| A mostly quiet host | 0.4.0 | 0774a03 |
|---|---|---|
| Handoff p99 | 43.8, 4.66, 4.24, 50.4, 18.5 | 8.51, 8.19, 5.71, 4.84, 8.81 |
| Handoff p50 | 15.1, 1.96, 1.93, 6.30, 4.32 | 2.09, 2.65, 2.01, 2.08, 2.31 |
| Handoff p99, library | 32.5, 3.66, 3.36, 50.4, 17.4 | 3.61, 6.13, 4.26, 3.61, 5.95 |
| Handoff p99, mount | 58.5, 6.10, 5.45, 50.4, 24.2 | 12.6, 11.6, 8.02, 6.61, 16.1 |
| Desktops' p99 | 26.2, 2.88, 2.88, 14.2, 41.9 | 3.15, 4.46, 3.01, 3.01, 3.67 |
| Durable write in the storm, p50 | 14.2, 1.70, 1.70, 5.24, 3.28 | 1.84, 2.36, 1.77, 1.84, 2.03 |
| Server cores in the storm | 6.13, 6.16, 6.20, 6.22, 6.25 | 6.55, 6.72, 6.47, 6.38, 6.68 |
| Most cores that the hypervisor took | 1.73, 0.39, 0.28, 1.06, 0.21 | 0.13, 0.61, 0.06, 0.05, 0.26 |

| A contended host | 0.4.0 | 0774a03 |
|---|---|---|
| Handoff p99 | 1,584, 194, 66.4, 137, 83.9 | 743, 317, 442, 17.2, 12.9 |
| Desktops' p99 | 1,476, 60.8, 22.0, 48.2, 17.8 | 772, 193, 336, 9.96, 5.77 |
| Most cores that the hypervisor took | 13.7, 7.6, 9.0, 11.0, 4.5 | 10.2, 9.3, 8.3, 3.5, 3.6 |

The lower median, 8.2 against 18.5 ms, is no gain: 0.4.0's slow runs had slow durable writes, and its two best runs beat all of the new ones. The server's CPU time rose
in every quiet pair, by 3 to 9%. A recovery entry costs 0.25 us more, and a lock pair 3.7% more instructions; the rest is not attributed.
