# The server against a bare echo

## Problem

After [server-message-cost.md](server-message-cost.md), four targets were missed: 5 cores in the storm (6.4 to 6.9), 25 ms
on five cores (101 to 197), 20,000 files at once in 0.3 s (0.45 to 0.64), and lock pairs at 7 times NFS-Ganesha (4.9).

"Full" runs used 32 virtual AMD EPYC cores and 256 KiB in each file. Most ended 1 s after the storm. "Small" runs used 0.3
or 0.4 of the size on three Intel cores, with the data in memory. Commit `e06013b` has the switches and the echo server.

## The roofline

The echo server does one `recv` and one `send` for each request, on eight pinned threads. Unlike `rangefs-roofline`, each
client is a process that sleeps in `epoll_wait`, as the library does.

| Echo, on three machines | Thousands of exchanges a second | Server time for each, us |
|---|---|---|
| 460 clients, closed loop, epoll | 344; 341, 348; 338, 430 | 23; 23, 23; 23, 19 |
| io_uring: multishot receive, registered files, `DEFER_TASKRUN` | 371; 338 | 22; 23 |
| Edge-triggered epoll (second machine) | 333 | 24 |
| Reno instead of BBR (second machine) | 340 | 23 |
| Both (first machine) | 376 | 21 |
| 3,500 clients at about the storm's rate and mean sizes (first machine) | 95 | 30, which is 2.85 cores |

No interface of the kernel repeatably changes the cost, because 41% of the lock benchmark's profile is the interrupt that
wakes the client's virtual CPU, and another 35% is the rest of `send`.

**Lock pairs.** Seven times NFS-Ganesha's 31,300 pairs (from another machine of this type) are 438,000 exchanges a
second, which the echo never reached. Its median is 5.5 times. The server reaches 92% of that median.

| Thousands of pairs a second, alternately | Machine 2, contended | Machine 3 | p99 on machine 3, ms |
|---|---|---|---|
| 0.1.0 | 143, 143 | 163, 157, 150 | 4.2, 3.9, 4.2 |
| Now | 151 (`6f269f9`) | 159, 147, 159 | 3.7, 6.8, 3.8 |

The regression of 0.2.0 was a core that it left idle: on machine 1 it did 134,000 on 7.0 cores, against 152,000 on 7.9.

**The storm.** The echo's 2.85 cores and the store's threads' 0.4 leave 1.75 of the target for everything else. The
loops' user code alone took 2.1 in a profile, in which no function of ours had 2.5%.

## Each change by itself

| Change | Gain |
|---|---|
| [jemalloc and the heap reserve](heap-reserve.md) | 2 to 4% of the loops in small runs. In a full run, page faults fell from between 0.06 and 0.5 core to 0.01. |
| Prefetching the connection, session, client and file, for writing | 12% of the user time of lock pairs, or 2% in all (one profile each). Small storms: 0 to 4%, within their noise. |
| The mount's loop takes writes from a backlog, instead of being sent them | It now helps while a mount is active too. Lock pairs: 151,000 with it, 136,000 with no help, and 147,000 before both this and the prefetching. |
| Four writes between two polls, and every idle loop helps | `send` fell by 17% in small runs at once. Full runs on five cores: a p99 of 22, 22, 20 and 15 ms, against 24 and 24. Full runs at once: none. Lock pairs: the same rate, and a p99 of 3.7, 6.8 and 3.8 ms against 5.5 and 6.0. |
| A hash table for client and call records | A fifth of the time of `StoreState::apply_operation`, which holds the log's mutex; 0.6% in all. |

At the same time the store began to defer its background work in a burst, which was 0.5 of the five cores, and a handoff
stopped waiting for the log. The store's change is probably the largest part of the gain on five cores.

## Failures

- **Writes in proportion to the time spent on input.** Four writes for each round of reads let clients with expensive
  pipelined requests starve the others. One more write for each 125 us of input prevents that, but the backlog moved back into the sockets
  and nothing merged. A limit of 8 ms on a write's age keeps the merging.
- **Four writes without the other loops' help** was no faster at once: 0.34 and 0.37 s in small runs, against 0.32 and 0.34 before and
  0.31 and 0.29 with help. Long iterations had counted as stalls, so takeover had been balancing the loops by accident.
- **Link-time optimization with `-fno-plt`**: 2%, within the noise. **The program's text in huge pages**: nothing.
- **Prefetching the shards** of the file table and of the store's index: nothing.
- The first profile was of the audit after the close, which is busier than the storm. It misdirected the search to the recall path.

## Do the scheduling heuristics still pay?

Small storms with two loops and the mount's, in turn. Each cell is the handoff p99 in ms, of the library / the mount. The
hypervisor took over 1.2 cores in the runs marked †.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| **All** | 1.1 / 2.2 | 1.3 / 2.2 | 1.4 / 3.4 |
| No CPU shares | 3.2 / 7.0 † | 1.5 / 2.3 | 1.4 / 9.5 |
| No takeover | 2.0 / 5.4 | 5.9 / 7.8 | 2.2 / 7.1 |
| Only a connection's own loop writes | 7.3 / 9.0 | 1.7 / 2.2 | 2.0 / 15.5 |
| No loop for the mount | 2.2 / 5.3 | 2.5 / 8.6 | 2.2 / 3.7 |
| The mount's loop does not help | 2.5 / 3.2 | 2.5 / 2.4 | 3.7 / 20.7 † |

No variant was better in any round, although the complete one always ran first and had little stolen time. The evidence
for CPU shares is the weakest. The detection of an unused mount is deleted.

## Result

Full runs at `bcd8ee4` on a quiet host. A pair is the handoff p99 and the desktops' p99 of the storm, in ms.

| | Target | Every run | Server cores | Server time for a handoff, us |
|---|---|---|---|---|
| Ten cores | 5 / 10 on 5 cores | 8.8 / 3.7 (first after populating), 2.0 / 1.9, 2.0 / 2.0 | 6.65, 6.2, 6.1 | 198, 183, 178 |
| The same with six loops instead of eight | | 2.2 / 2.4 | 5.6 | 162 |
| Five cores | 25 / 25 | 22 / 14, 22 / 9.4, 20 / 12, 15 / 7.1 | 4.6 to 4.7 | 110 (first run) |
| At once | 0.3 s | 0.38, 0.41, 0.38 s | | |

Five cores have no slack: at `6f269f9`, with 3.5 to 9.6 cores stolen, the p99 was 284 to 600 ms.

**The same storm takes 4.6 of five cores and 6.1 of ten.** A handoff's cost depends on how many cores share the work, and
on ten cores it has hardly changed. A busy loop sleeps less, merges more writes and shares each log sync among more
requests; which of these matters most was not separated. Six loops do not reach five cores either, and would have a
quarter less capacity for TLS or a contended host, so the default stays at eight. Letting the number of awake loops follow the load is the remaining
idea. It was not built.

**At once** the nine loops are saturated. In a profile at `6f269f9`, `send` and `recv` were 46% of their time and user code 45%. The
60,000 exchanges and the normal day beneath them take the echo 0.17 s on nine cores, so 0.3 s would need the rest to fall from 0.21 to 0.13 s.
