# The storm's CPU time and the loops' order of work

## Problem

The storm took 7.0 of the server's ten cores, against a required 6 and a goal of 4.5. The library's handoff p99 was 2.4 ms. The generator started
1% of its requests 1.2 to 1.9 ms late, and a group's handoff p99 was 5 to 10 ms.

Figures are full closes with 256 KiB in each file on 32 AMD EPYC cores, ended 2 s after the storm's start. Each row is one run unless it lists several,
so differences below 0.3 cores or 1 ms of a p99 are noise. Commit `cb25292a` has the switches and the script.

## Roofline

| | Server's system calls | Wake-ups by the server | Changes of thread in the server |
|---|---|---|---|
| A handoff: request, callback, its reply, reply | 2 `recv`, 2 `send`, `cachestat` and `preadv2` for the record | 2, both of clients | None: the loop that reads the callback's reply resumes the request |
| A durable write | 1 `recv`, 1 `send` | 1, and a share of its commit's 3 to 4 | 2: to the commit thread and back |

None of the client wake-ups can go. The storm has about 95,000 exchanges, for which a [bare echo](server-roofline.md) takes 2.85 cores. The commit threads take 0.4.
That leaves 1.25 of 4.5 cores for the protocol and the file data, which take about 3.

A profile at 0.15 of the size on a loaded host: `send` is 31 to 35% of the loops' time, of which 12 to 15 points wake the client; `recv` 7%; `epoll_wait` 3%; futexes 0.5%;
user code 44 to 47%. So wake-ups are not 41% of the close: that figure is of the lock benchmark. No function of ours has 3%, and the first ones are cache misses on a file's state. The
recovery records are 4%, and `cachestat` is 2%. **4.5 cores need fewer messages, or saturated loops that merge them.** No redesign of the threads reaches them.

## One server

| Variant | Server cores | Library handoff p50 / p99, ms | Desktops' p99 |
|---|---|---|---|
| Unchanged | 7.28, 7.58, 7.25 | 1.06 / 4.3, 1.26 / 3.5, 1.01 / 2.4 | 3.4, 3.9, 3.2 |
| **Each reply before the next read** | 7.45, 6.88 | 1.06 / 3.1, 0.83 / 2.2 | 3.9, 2.5 |
| That, and idle loops take ready connections from a busy one | 7.30 | 0.80 / 2.2 | 3.0 |
| That, with connections on 6 loops, and 2 that wake for a backlog | 7.08 | 1.12 / 2.8 | 3.2 |
| The same on 5 loops | 7.24, 6.50 | 1.11 / 2.7, 1.30 / 2.8 | 3.3, 3.2 |
| The same on 4 loops | 7.47 | 1.46 / 4.6 | 4.5 |
| Only 7 loops, and the store's threads on other cores | 7.11 | 0.84 / 2.3 | 3.0 |
| Only 6 loops | 6.90, 6.96 | 1.32 / 5.6, 1.54 / 4.0 | 3.8, 4.5 |
| Only 5 loops | 6.37 | 1.76 / 5.8 | 4.5 |
| No copy of a frame | 7.26 | 1.08 / 3.1 | 2.5 |
| Unchanged, on five cores | 4.76 | 35 / 101 | 71 |

- **Wrong guess: the number of awake loops should follow the load.** It was the remaining idea of the earlier entry. Helpers that wake for a backlog cost what the smaller number of
  loops saves, and the median wait rises. Fewer loops save CPU time only by queueing.
- Separate cores for the store's threads cut the loops' wait for a CPU from 0.5 to 0.07 s, but the p99 did not follow, and the store would be limited to those cores for good.
- The threads' own times showed what the profile of the loops had not: the apply and checkpoint threads took 0.5 cores, because only servers with fewer than 8 cores [deferred a burst](../storage/peaks-of-load.md).
  All do now. That moves the work to the following seconds and does not remove it. It costs up to 128 MiB of resident memory.

### Each change reverted

These are later closes of 5 s with all kept changes. They do not repeat the gain of sending each reply before the next read.

| Variant | Handoff p99 of quiet runs, ms | Of runs with stolen cores | Server cores |
|---|---|---|---|
| All changes | 2.95, 3.54 | 6.6, 6.8 | 6.9 to 7.1 |
| Without the reply before the next read (08322809) | 2.69, 2.56, 2.75 | 12.9 | 6.9 to 7.1 |
| Without 8574c8a4 and e8e954ca | | | 7.2 to 7.5 |

Those three commits were later merged into d76fb8c7. The library's p50 that [seemed 12% higher](../../measurements/figures-of-0-5-0.md) was not confirmed: it followed the stolen cores.
[Traces of single handoffs](../../measurements/where-the-time-goes.md) show what the tail consists of.

## A group on 12 cores

Each close began 2 s after a restart of the members, as in [the earlier series](../replication/commit-latency.md) whose handoff p99 of 44 to 777 ms had no explanation.
The three apply threads took 1.5 to 2.6 cores, the pool's growth 0.3, and the loops waited 2.4 to 3.2 s for a CPU in that second.

| Variant | Library handoff p50 / p99, ms | Commit and copy threads, cores |
|---|---|---|
| Unchanged | 8.5 / 184, 2.5 / 63 | 0.76, 0.91 |
| The copy on the commit thread | 12.9 / 84 | 0.60 |
| **That, and the primary's next sync waits for the standbys** | 3.4 / 93, 10.5 / 222 | 0.44, 0.44 |
| That, with 6 loops instead of 10 | 2.8 / 13 | 0.57 |
| With 6 loops, no copy at all, and 400 us between batches | 3.4 / 19 | 0.42 |

A group keeps the copy of a frame. Omitting it gains about 0.1 cores here, and would make a member's damaged last frame count as the one lost disk that a group tolerates.

A profile also showed the thread that reads acknowledgements asleep on the TLS mutex, which the sender held during `send`. Each direction now makes its system calls without the other's mutex. Its gain was not measured.

## Why the generator was late

A clerk read its own run-queue delay from `schedstat` around each sleep. Without that delay, the p99 of its lateness was 0.23 ms, so the timers are punctual and the woken thread waits behind another simulated
client. Real clerks have their own machines, so library clients now get short time slices. Waits still count from the scheduled arrival.

| | p99 of the lateness, ms |
|---|---|
| First run on a new store | 1.70 |
| Later runs | 0.82, 0.56, 0.52, 0.34, 0.36 |
| Short time slices for clerks, or for all library clients | 0.36, 0.51, 0.56, 0.44, 0.29 |
| Separate cores for the clerks | 0.72, 0.41 |
| Client cores that never halt (`--spin`) | 36 |

So the reported 1.2 to 1.9 ms match a first run on a new store, which every run of `scripts/close` is. Why that run is later is not established, and neither is the gain of short slices in it.
The suspect is the first touch of memory, such as the stacks and socket buffers of a clerk's eight threads. Commit `6edba150` has a switch that warms them, and one for each change that was kept.

## Not measured

- The kept changes together, and the deferral of a burst by itself. By the threads' times, the deferral should take 0.5 cores out of one server's storm and 1.5 to 2.6 out of a group's,
  which leaves one server at about 6.4: still above 6. On five cores it already applied, so they probably remain overloaded.
- The rule that chooses the thread for a frame's copy from the device's speed. The runs above always used the commit thread, on tmpfs.
- The close with TLS, scans, 5% writes or all requests at once, and a group that has not just restarted.

The next thing to try for three members on one machine is six loops each: ten loops on their own CPUs collide with the standbys' threads.
