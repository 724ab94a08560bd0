# The close after the fixes of 0.5.0's faults

**Question.** Did the fixes slow the month-end close, and is its history still clean?

**Method.** `scripts/close` at full size on one server, on a separate 32-core virtual machine: 0.5.0 (0c380e03) and 7dcb9b7e alternately, four times each.
Times are in ms. All eight runs had no error and a clean history.

| Version | Stolen cores, peak | Handoff p50 | Handoff p99 | Clerks' p99 | Batch jobs' p99 | Desktops' worst p99 | Server cores |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.10 | 1.16 | 3.58 | 3.17 | 5.00 | 2.62 | 7.33 |
| 0.5.0 | 0.89 | 1.77 | 18.5 | 16.1 | 24.8 | 6.29 | 7.37 |
| 0.5.0 | 7.58 | 79.4 | 275 | 251 | 328 | 252 | 5.39 |
| 0.5.0 | 17.83 | 2,047 | 4,215 | 4,260 | 3,388 | 6,442 | 4.13 |
| 7dcb9b7e | 0.03 | 1.14 | 3.80 | 3.23 | 9.50 | 2.75 | 7.22 |
| 7dcb9b7e | 0.24 | 1.29 | 9.46 | 4.26 | 11.5 | 3.15 | 7.34 |
| 7dcb9b7e | 2.64 | 2.81 | 25.5 | 11.9 | 53.5 | 9.96 | 7.16 |
| 7dcb9b7e | 10.92 | 1.69 | 13.7 | 7.71 | 20.8 | 11.5 | 7.19 |

**Result.** The stolen cores decide the medians, so they show no gain. The quietest run of each version agrees within 6%, except for the batch jobs:
9.5 ms against 5.0, where [0.5.0's earlier quiet runs](figures-of-the-0-5-0-release.md) had 4.8 to 5.7. That may be a regression of the mount, whose
grants now update more of the kernel's cache. It has not been profiled.
