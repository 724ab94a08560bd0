# Where the time goes in a group

The full close on an undisturbed group of three had a handoff p99 of [42 ms](figures-of-0-5-0.md), against a floor of 5. A switchover had 438 ms, against 250.

All runs are the close of `scripts/benchmark-group --directory /dev/shm` at d76fb8c7, on virtual machines with 32 AMD EPYC cores: 12 for all members, 4 for the mount and its
batch jobs, 16 for the other clients. Variants were run-time switches of one throwaway build. Except on machine A, the close ended 2 s after the storm's start, each close had a
new seed, and the group restarted on its store between builds. Thread times are from `/proc/PID/task/*/schedstat` across the storm's second. Waits are in ms, in run order.
Every completed run had a clean history. Machine B lost up to 15 cores to the hypervisor, and its runs are not used.

## The table

Machine D, three alternating rounds of three closes. "After" has a burst buffer of 192 MiB instead of 128. The first close populated the store. The hypervisor took at most 0.6 cores.

| | Limit | Before | After |
|---|---|---|---|
| Last of the responsive holders' handoffs, s | 1.001: they arrive during 1 s | 1.004 to 1.128 | 1.003 to 1.026 |
| Half of them; 90%, s | 0.5; 0.9 | 0.50 to 0.55; 0.902 to 0.941 | 0.49 to 0.51; 0.899 to 0.906 |
| Handoff p50 | 0.55: two round trips on loopback | 5.5, 23, 22; 2.0, 3.4, 6.7; 1.5, 2.1, 2.4 | 1.7, 1.8, 1.8; 1.9, 2.2, 2.2; 1.8, 1.8, 1.9 |
| **Handoff p99** | Floor: 5 | 63, 113, 107; 37, 58, 68; 7.8, 19, 24 | 9.7, 18, 8.0; 9.2, 15, 9.1; 7.6, 9.4, 13 |
| Library | | 61, 114, 102; 30, 45, 71; 5.4, 14, 20 | 4.5, 18, 4.5; 5.5, 10, 6.1; 5.1, 6.3, 12 |
| Mount | | 67, 92, 124; 55, 93, 50; 15, 27, 33 | 16, 19, 14; 13, 18, 12; 12, 14, 16 |
| **Desktops' p99** | Floor: 7 | 23, 50, 46; 14, 18, 28; 4.1, 8.1, 12 | 3.7, 7.1, 4.1; 4.7, 6.0, 4.7; 4.5, 4.7, 5.5 |
| Desktops' p99 in the second after the storm | | 1.8 to 11 | 1.8 to 2.4 |
| Durable write in the storm, p50 | | 1.6 to 13 | 1.8 to 2.2 |
| The members begin to apply the storm's writes, s | After 1.0 | 0.8 | 1.0 |
| Busy cores of the members' 12 | 2.85 for a [bare echo](../design/server/server-roofline.md) | 9.8 to 10 | 9.7 to 10 |
| Primary's loops: running; waiting for a core, cores | | 6.7 to 7.0; 1.4 to 1.7 | 6.5 to 7.0; 1.2 to 1.3 |
| Primary's two senders: the same | | 0.63 to 0.67; 0.43 to 0.58 | 0.67 to 0.69; 0.36 to 0.44 |
| Each standby, cores | | 0.8 to 1.0 | 0.7 to 0.8 |
| The mount's request loop, with its polling, cores | | 0.92 to 1.0 | 0.94 to 1.0 |
| Busy cores of the other clients' 16 | | 14 to 16 | 14 to 15 |

The medians of the two p99s fell from 58 to 9.4 and from 18 to 4.7. **The desktops' floor is met, and the handoff's is not.** The gain depends on the machine: the old build had
6.7 to 17 on machine A after the populating close, and 8.7 to 44 on machine C. No time is spent on a disk here. Time in `send` was not separated from computing.

## Why the last ones were last

The p99 of the handoffs that arrived in each tenth of the storm showed it. A typical slow run had 11, 4, 5, 4, 6, 7, 6, 11, 31 and 57 ms.
A store [keeps a burst's writes in memory](../design/storage/peaks-of-load.md), but only 128 MiB, and the storm logs more. So after 0.8 s, when the load is highest, all three
members began to apply writes at once, each with 0.4 to 0.5 cores in its apply thread alone. The buffer is now 5 KiB for each file and at most 192 MiB.

- That costs up to 64 MiB more of resident memory, also on a single server, where its effect was not measured.
- It moves the work and does not remove it. The buffer is full just as the storm ends, so a storm with more writes meets the same step. 256 MiB was not tried.
- Four of the nine old runs were also slow long before 0.8 s, with 90 to 140 ms in some tenths. No new run was, but the buffer does not explain that. The clients' cores were nearly all busy in them.

## What else was tried

| Variant, and machine | Handoff p99 | The default beside it | Verdict |
|---|---|---|---|
| `--threads=6`, A | 7.6, 6.5, 8.1, 9.6, 8.1, 7.4 | 10, 12, 16, 17, 7.7, 6.7 | The loops take 5.7 cores and wait for 0.1, but the p50 is 2.1 to 2.8 instead of 1.5 to 2.3. It suits three members on one machine, and would waste the cores of a member that has its own. |
| The mount on the reserved loop, C | 49, 57, 15 | 43, 44, 13 | The mount's p50 falls from 7.1, 4.5, 3.9 to 5.6, 3.9, 2.8. The full buffer decided the p99. |
| That, with 8 loops, C | 25, 43, 13 | | The loops wait for 1.0 cores instead of 1.8. |
| That, with 500 us between batches, C | 55, 52, 7.9 | | The senders take 0.55 cores instead of 0.67. Not kept. |
| The reserved loop, and short time slices for loops, C | 16 | 13 | One run, no gain. |
| The reserved loop, 8 loops and the new buffer, D | 6.7, 17, 6.3 | The table's "After" | The mount's p99 is 8.5, 16 and 9.7. The best variant, but within the default's range. |

Wrong guesses: that the populating close leaves background work behind (the first close after a restart is no slower than later ones), and that the number of loops is the main cause.

The benchmark is unfair to the mount. It connects over TCP, and so shares a loop with some 350 other clients. The mount that a primary starts uses the Unix socket and
the reserved loop, as it does in the benchmark of one server. That was not changed.

## The switchover

| Machine C | Handoff p99 |
|---|---|
| Primary killed | 257, 228, 321 |
| Switchover | 505, 520, 352 |
| The old primary frees its state and reopens its store 1.5 s later | 486, 411, 285 |
| It also closes its connections 1.5 s later | 521, 462, 425 |

| Machine D | Handoff p99 |
|---|---|
| Switchover | 568, 581, 397 |
| Without the trim of the reclaim bounds; beside the last two of those | 441, 324 |
| With the new buffer | 506, 473, 380 |

The old primary serves on while it trims the bounds, for 35 to 91 ms. The successor serves 34 to 64 ms after the step-down. The old primary has closed its connections 100 to 150 ms
after the step-down, and reopened its store after 0.9 to 1.7 s.

**The teardown is not the main cause.** Delaying it gained 19 to 109 ms, and no run reached 250. Omitting the trim gained 73 and 140 ms, but the trim is what keeps an absent
client from blocking whole files. Part of that gain is an artifact: with the start of the command, the trim moves the outage 0.1 s later into the storm than a kill's, where less capacity is left for the backlog.
From 0.5 to 0.9 s the successor used 3.9 to 5.7 cores after a switchover, and 8.5 to 8.8 after a kill. Its later start explains only part of that, so something else waits.
It was not found, and nothing was changed.

## What stands in the way

- The mount has 13% of the requesters and a p50 of 4 to 5 ms, so it sets the p99 by itself. Its one request loop is never idle, and its connection shares a server loop.
- The members use 10 of their 12 cores. Each loop is bound to a core, and waits behind the other threads for a fifth as long as it runs. A durable write therefore takes 2 ms without any disk.
- The generator's clients use 14 or 15 of their 16 cores, and start 1% of the handoffs 0.8 to 2 ms late. One machine of this size cannot show much less than 5 ms.
