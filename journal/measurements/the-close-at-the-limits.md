# The full close at the limits

**Question.** Does the full close with TLS keep every lock and update, and recover by itself, through a power loss, over a saturated link and on a
nearly full disk, on one server and on a group? One machine cannot tell: its loopback has no limit, and a killed server keeps the page cache.

**Answer.** Yes. All seven histories have no overlap, lost update, invalid read, lost lock or failed call.

**Method.** 8d22487c, with the default settings and `--require-tls`. Three servers and six client machines have 8 virtual cores each, and etcd has its own machine. The full close ran once
for each row: 3,000 desktops, 40,000 files and 20,000 handoffs. Each file has 128 KiB of records instead of 1 MiB, because a server's disk has 8 GiB.
The network is a tunnel with a round trip of up to 3 ms, which the close overloads even without a fault. So the waits say nothing about a real network.

| Servers | Fault | Holds | Updates | Handoff p99, s | Desktops' p99, s | Recovery |
|---|---|---|---|---|---|---|
| 1 | None | 12.1 M | 267,648 | 4.0 | 10.7 | |
| 1 | Power loss about 1.5 s into the storm, which drops unsynced writes; restart 2.2 s later | 12.2 M | 257,085 | 7.9 | 8.1 | Updates in the first second after the restart |
| 1 | 50 Mbit/s for 115 s, longer than the lease, from after the storm | 7.1 M | 232,069 | 5.2 | 125 | The audit passed after the limit had ended |
| 1 | 20 MiB free | 12.2 M | 277,579 | 2.8 | 5.6 | The store itself freed 346 MiB, and `health` had no problem |
| 3 | Power loss of the primary at the start of the storm | 9.7 M | 194,630 | 7.5 | 11.8 | A successor served 1.2 s after the power loss was requested |
| 3 | 50 Mbit/s on every member for 115 s, from the start of the storm | 15.8 M | 377,114 | 121 | 125 | The full rate of updates within 3 s, and three voters after 24 s |
| 3 | 20 MiB free on every member | 12.2 M | 273,667 | 4.2 | 3.9 | One standby left the voters for 4 s |

**A saturated group serves far less than a saturated server.** Heartbeats and etcd's requests share the link's queue with the clients, so the group went through 19 epochs in those 115 s.
On one client machine, 8 of 19 sampled seconds had no update, and the others 1 to 51. The single server gave it 23 to 129 in each sampled second. That is the needless handover of 7.14.
It lost nothing, so I did not try to fix it.

**Failures of the method.**
- The first run failed in its set-up, for [a fault of the load generator](../bugs/testing/relayed-desktops-failed-with-tls.md).
- Another never began, because its parts computed two different values of `--start-at`, and each waited for six.
