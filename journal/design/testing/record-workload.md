# A close in which desktops read their records

## Problem

The close's desktops only locked. Their files were holes, 0.1% of their locks covered a write, and none
covered a read. The published handoff p99 of 4 to 7 ms said nothing about a real day, and the desktops'
own wait was not in the headline, although it was 6 s.

## What a desktop does now

An operation locks a record, reads and verifies it, writes it durably in 2% of cases, and unlocks it.

| Choice | Alternative | Reason |
|---|---|---|
| Initial records carry a pattern of their file and offset | Zeros | A hole or a misplaced block would pass as version 0 |
| Popular records are scattered by a stride | The first 40 records of each file | One read-ahead would fetch the whole working set |
| A cold read takes the next unread record | A random one | Repeats would hit the cache in a long run |
| Ten operations share one wake-up and one scheduled time | One wake-up each | 600,000 wake-ups a second take 16 to 24 cores. A burst makes waits longer, never shorter: an operation waits for the writes before it |
| Requests on stopped desktops' files have threads of their own | Skip them, as before | The cost of a stopped range holder is exactly those requests |
| An operation that never starts is sampled with its wait until the end | Drop it, as before | An overloaded run lost its worst samples |
| Writers populate the files before the desktops start | Each desktop fills its own | 3,000 concurrent writes of 1 MiB would set the server's peak memory |

The files hold 40 GiB. Populating them took 135 s with the store of 2369f76, at the speed of its
writeback. `--data-dir` keeps them: every update carries a run ID, and an intact record of another run
counts as the initial version. A second run then starts its timed work after 5 s.

A normal day of 600,000 verified operations a second costs the clients 7 cores, or 11 us each. In a
profile of the desktops during a close, the generator's own work was an eighth of that: verifying 2.4%,
reading the library's counters 2.9%, drawing records 2%, histograms 1.7%. Sleeping and waking took 28%,
sockets 17%, and copying cold records out of the cache 12%.

## The starting point

These runs used 2369f76 with this generator copied into it; that commit was not kept. Full size, 1 MiB of data in each file, 10 cores for the
server, 4 for the mount and its batch jobs, 18 for the other clients, on an otherwise idle machine. Every
history was clean. The first close ran directly after the files were populated.

| Run | Handoff p50 | Handoff p99 | Desktops' p99: quiet | Storm | Rest of the close | After |
|---|---|---|---|---|---|---|
| Close | 11.7 ms | 310 ms | 1.6 ms | 7.5 s | 11.3 s | 10.2 s |
| Close | 12.4 ms | 63.5 ms | 10 ms | 7.8 s | 10.2 s | 9.1 s |
| Close | 4.7 ms | 44.3 ms | 1.6 ms | 5.4 s | 9.1 s | 8.6 s |
| 5% writes | 36.9 ms | 1.23 s | 16 ms | 6.7 s | 11.8 s | 11.3 s |
| All at once; handed over in 1.33 s | 247 ms | 857 ms | 1.4 ms | 5.4 s | 7.3 s | 7.3 s |

During the close the desktops completed 145,000 of their 585,000 operations a second. A normal day took
0.042 requests per operation, 0.012 above its writes and cold reads, because a write dropped its record
from the cache. At a tenth of the size, where nobody falls behind, an operation on a contended file took
3.01 requests.

## Mistakes

- **Requests were first counted at an operation's scheduled time.** The full close then showed 0.9
  requests per operation instead of 3: desktops that were 9 s behind ran the close's operations after
  their delegations had returned. They are counted at completion now.
- **Kept data was first shared by all runs with the same file size.** A smaller run gave a bystander the
  number of a larger run's ledger, and the checker rightly reported a record that nobody wrote.
- **The first range race did not race.** A grant's reply and a recall leave on one connection, in order,
  unless the reply waits for the disk. A third process now writes the file at that moment.

## Where the round ended

[Performance](../../../docs/performance.md) has the figures of `b091e91`. The column for 0.1.0 used a tree
that was not kept either: 2369f76 with the current generator, minus the calls that
its library lacks. The desktops' p99 fell from 7.8 s to 3 ms. The handoff p99 rose from 4.5 ms to 14 and
107 ms, all of it in the mount, which no longer has a nearly idle server to itself.

These ran once on a machine that was busy with compilers, so their waits say little. All histories were clean.

| Workload | Result |
|---|---|
| Ten minutes, a tenth of the size | 0.105 requests per contended operation, 169 MiB, longest gap between writes 0.12 s, desktops' p99 52 ms |
| 300 desktops with 4,608 records each | 0.065 requests, handoff p99 8.2 ms, desktops' p99 5.2 ms |
| 100 desktops on their own mounts | Handoff p99 96 ms, desktops' p99 336 ms before the close |
| Two desktops on a file, three runs | 2.0 requests per operation against 3.0 for 0.1.0; p99 520, 839 and 38 ms against 1,879, 176 and 23 ms, which decides nothing |
| Grant and recall race, 5,000 opens a second | 21,185 of 24,124 recalls overtook their grant |
| Range race, 5,000 attempts a second | 20,622 grants and 1,705 recalls in 10 s, of which only 36 met a request in flight |

A full close with a memory limit of 1 GiB looked like any other (handoff p99 21 ms, desktops' 4.7 ms), but
it reused kept data whose pages were already cached outside the cgroup. Reads from disk remain unmeasured
at full size.

## More cores for the mount

The mount's reply threads waited for a core longer than they ran, so we tried six cores for the mount and its batch
jobs instead of four, alternately, at full size with the final code. The hypervisor took 8 to 10 cores in all six runs,
so this says nothing about a quiet host. Every history was clean.

| Mount cores | Handoff p99, ms | Library's, ms | Desktops' p99, ms |
|---|---|---|---|
| 4 | 949, 405, 497 | 253, 57, 228 | 260, 38, 252 |
| 6 | 725, 363, 514 | 243, 95, 119 | 285, 59, 92 |

No gain. The mount's handoffs were 2 to 9 times the library's in both. Next to try: several FUSE request threads, and
fewer FUSE requests for an open.
