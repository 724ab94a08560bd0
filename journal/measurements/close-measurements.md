# The close of 0.3.0 against earlier versions

[Performance](../../docs/performance.md) has the method and the current figures, which are of `75c97a3` and `5142aa7`. Waits are p99 in ms, and
the desktops' is that of their worst phase. Every history passed.

## The final runs

The two commits differ in the product only by `3b98ed3`, and each ran on its own machine. The cases took turns, and a case with fewer than three quiet
runs was repeated while time remained. Each cell has the stolen cores in the storm's second / in the worst second, in the order of the runs.

| Case | `75c97a3` | `5142aa7` |
|---|---|---|
| Close | 0.1 / 0.1 (`scripts/close`), 4.8 / 8.0 (fresh), 3.7 / 5.5, 1.1 / 1.1, 0 / 0, 0.1 / 0.1 | 0 / 0 (`scripts/close`), 0.3 / 0.3 (fresh), 0.1 / 0.1, 3.9 / 7.1 |
| TLS | 4.3 / 5.7, 2.1 / 3.3, 0.1 / 0.1, 0.1 / 0.1 | 0.2 / 0.2 |
| 5% writes | 3.3 / 3.8, 1.5 / 1.5, 0.1 / 0.1, 0.1 / 0.1 | 0 / 0 |
| Scans | 2.3 / 2.3, 1.19 / 1.19, 0 / 0, 0.1 / 0.1 | 0.6 / 0.6 |
| Five cores | 0.8 / 0.8, 0.1 / 0.1, 0 / 0 | 0 / 3.3 |
| At once | 0.2 / 0.2, 0.3 / 0.3, 0 / 0 | |
| Restart | 1.7 / 1.7, 1.0 / 1.0, 0 / 0 | 0 / 6.5 |
| After a year | | 0.5 / 14.4, 4.1 / 7.7, 1.7 / 2.2 |
| Restart with snapshots | | 2.0 / 6.8 |

**The first run after populating.** Two earlier such runs had 6.6 and 8.8 ms, and then `scripts/close` had 12.2 ms on a quiet host. Its handoff p99 for each
100 ms of the storm was 20, 19, 2.5, 3.0, 3.1, 2.9, 2.6, 2.5, 12 and 17, and that of durable writes 7 to 23 throughout. The bystanders had 10 ms instead
of 4 even before the storm. I concluded that syncs are slow after writing 40 GiB, and sampled the device on the second machine. There the two
fresh runs had 3.7 and 2.8 ms, and a mean flush took 64 to 97 us in every second, against 64 to 83 on a kept store. So populating alone does not cause it. One of those
two still had a durable write p99 of 19 ms, which the averages for each second do not explain. A trace of each sync is the next step.

**Five cores** had met their target in [four runs](../design/server/server-roofline.md) with 256 KiB in each file. With 1 MiB, two of three quiet runs missed it. Those two ran
between contended runs, and their clients also took 9 to 16% more CPU time than in the third, so the host may be slow without stealing time. The two causes were not separated.

**NFS-Ganesha** was 14% faster at locks and 24% faster at updates than in the midway series, on another machine. That is why the ratio of lock pairs fell from 4.9 to 4.4.

## Against 0.2.0, 0.1.0 and the baseline

One machine, runs of 12 s in this order, with 256 KiB in each file so that two stores fit. The generator includes the library, and its own
work [became cheaper](../design/client/client-message-cost.md) after 0.2.0. So the first six rows compare whole versions, and the last three only servers and mounts.

| Server and mount | Generator | Data | Handoff | Library | Mount | Desktops | Server cores in the storm | MiB | Stolen cores: storm, peak |
|---|---|---|---|---|---|---|---|---|---|
| `8890a1c` | `8890a1c` | Fresh | 127 | 112 | 161 | 80 | 5.9 | 406 | 5.9, 9.9 |
| 0.2.0 (`1838a70`) | Its own | Fresh | 243 | 56 | 337 | 38 | 8.2 | 267 | 0.3, 10.3 |
| `8890a1c` | `8890a1c` | Kept | 54 | 48 | 69 | 570 | 6.3 | 377 | 5.2, 11.1 |
| 0.2.0 | Its own | Kept | 597 | 77 | 692 | 65 | 7.1 | 327 | 4.0, 6.1 |
| `8890a1c` | `8890a1c` | Kept | **2.9** | 2.7 | 3.5 | **2.8** | 6.9 | 365 | 0.3, 0.3 |
| 0.2.0 | Its own | Kept | **72** | 4.3 | 118 | **3.2** | 7.9 | 300 | 0.1, 0.1 |
| 0.2.0 | `8890a1c` | Kept | 19 | 4.1 | 31 | 3.2 | 7.8 | 272 | 0.0, 0.0 |
| 0.1.0 (`2369f76`) | `8890a1c` | Fresh | 5.0 | 3.6 | 10.4 | 7,516 | 8.6 | 189 | 0.0, 0.1 |
| Baseline (`02c81de`) | `8890a1c` | Fresh | 8,629 | 82 | 9,144 | 6,711 | 8.7 | 174 | 0.1, 0.2 |

Only one of the three pairs was quiet. In it, nearly all of the gain is the mount's. The desktops' 570 ms was after the close; in the storm they had 25.
With the same generator, a handoff in the storm fell from 9.6 to 6.4 messages, but only from 223 to 207 us of server time. Over the whole run it fell
from 22.2 to 7.6 messages and from 429 to 266 us. So the aim of halving the storm's work was not reached.

## Midway: `b622f7e` and `dfe68e4`

These figures precede [wildcard records](../design/state/wildcard-records.md), the [heap reserve](../design/server/heap-reserve.md) and the store's
[changes for peaks](../design/storage/peaks-of-load.md). Each version ran its own load generator and library, for 12 s, and files held 1 MiB.

† The hypervisor took over 1.2 cores. ‡ The first run after populating the files.

| Figure | Target | Series 1 (`b622f7e`) | Series 2 (`dfe68e4`) | Result |
|---|---|---|---|---|
| **Close: handoff / desktops** | 5 / 10 | 84 / 34 †‡, 32 / 3.0, 4.97 / 2.6 | **7.2 / 3.7 ‡, 10.3 / 4.2, 6.8 / 3.5, 6.6 / 3.0** | Handoff **missed**; desktops met on a quiet host |
| Handoff p50 | | 15 †, 1.4, 1.6 | 2.0, 1.8, 1.5, 1.5 | |
| Handoff p99 of clerks (library) | | 73 †, 31, 3.5 | 6.3, 8.8, 6.2, 5.9 | |
| Handoff p99 of batch jobs (mount) | 1.5 times the clerks' | 98 †, 37, 6.7 | 9.4, 26, 10.1, 8.6 | **Missed** in three runs |
| Later locks, p99 of clerks | 10 | 63 †, 34, 3.5 | 6.8, 10.5, 7.3, 4.5 | **Missed** in three runs |
| Later locks, p99 of batch jobs | 10 | 109 †, 38, 7.1 | 9.4, 32, 10.5, 6.0 | **Missed** in four runs |
| Bystanders' p99 in the storm, as a multiple of before | 2 | 24 †, 11, 1.8 | 2.1, 2.0, 2.6, 1.8 | **Missed** in four runs |
| Server cores at the peak | 5 | 7.2 †, 6.5, 6.9 | 6.9, 6.9, 6.4, 6.4 | **Missed** |
| Server memory without page cache, MiB | | 290 †, 298, 293 | 283, 298, 322, 354 | |
| Requests per operation on contended files | 0.076 | 0.046 in each | 0.046 in each | Met |
| Normal day before the close: desktops' p99 | 10 | 2.0 †, 1.4, 1.5 | 1.6, 2.0, 1.5, 1.6 | Met |
| Batch jobs scan: handoff / desktops | 10 / 10 | 83 / 21 †, 5.3 / 2.4, 6.3 / 2.6 | 9.2 / 3.2, 10.9 / 3.4, 7.0 / 2.9 | **Missed** in two runs |
| Scans: handoff p99 of batch jobs | 10 | 108 †, 7.5, 7.8 | 13.9, 14.2, 10.5 | **Missed** |
| Scans: p99 of a scanned record | 50 | 537 †, 4.2, 4.7 | 16, 34, 21 | Met on a quiet host |
| 5% writes: handoff / desktops | 10 / 10 | | 5.5 / 6.0 | Within the target, but only one run |
| TLS: handoff / desktops | 10 / 10 | 127 / 50, 81 / 36 | 104 / 36 | **Missed** |
| Server on 5 cores: handoff / desktops | 25 / 25 | | 101 / 76, 197 / 201, 131 / 126 | **Missed** |
| All 20,000 at once: seconds until handed over | 0.3 | | 0.54, 0.45, 0.64 | **Missed** |
| All at once: handoff / desktops | | | 411 / 84, 424 / 71, 564 / 168 | |
| Restart at the peak: seconds to the last reclaim | 0.88 | 0.75, 0.69 | 0.93 | **Missed** in one run |
| Restart: seconds until the desktops' p99 stays within 10 ms | 1.6 | 6.9, 7.1 | 7.0 | **Missed** |
| Delegated lock and unlock without a read, p50 in ns | | 71, 71 | 71, 71, 71 | |
| Server-arbitrated lock pairs, thousands a second | 7 times NFS-Ganesha | 145 †, 169, 153 | 142, 165 | **Missed**: 4.9 times |
| The same of NFS-Ganesha | | 30.9, 31.3, 33.0 | | |
| Locked durable updates, thousands a second | 8 times NFS-Ganesha | 48.8, 54.7, 57.2 | 49.7, 53.4 | **Missed**: 4.2 times |
| The same of NFS-Ganesha | | 13.0, 12.2, 14.7 | | |

The costs in series 2:

| | Messages | Callbacks | Packets | Context switches | Server, us | Mount, us | Clients, us |
|---|---|---|---|---|---|---|---|
| Roofline | 6 | 1 | 6 | | | | |
| A handoff in the storm | 6.4 to 6.5 | 1.0 | 6.8 to 6.9 | 6.4 to 6.6 | 180 to 197 | 31 to 32 | 300 to 323 |
| With the close of the file and its new delegation | 15.0 to 15.2 | 1.9 | 15.6 to 15.7 | 11 to 13 | 349 to 448 | 54 to 60 | 562 to 771 |
| A later update | 10.2 to 10.5 | 0.8 | 8.7 to 9.0 | 14 to 15 | 255 to 302 | 170 to 172 | 467 to 554 |

### The close

One machine. Its disk holds one populated store, so the versions did not alternate: 0.2.0 ran first. Other variants of
the close ran between the last three runs of `dfe68e4`.

| Commit | Data | Handoff | Library | Mount | Desktops | Server cores | Machine cores | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| `1838a70` | Fresh | 248 | 77 | 331 | 34 | 8.4 | 28.3 | 0.5 |
| | Kept | 90 | 92 | 60 | 76 | 7.9 | 26.8 | 0.1 |
| | Kept | 40 | 25 | 49 | 14 | 8.0 | 26.4 | 0.0 |
| `dfe68e4` | Fresh | 7.2 | 6.3 | 9.4 | 3.7 | 6.9 | 23.6 | 0.7 |
| | Kept | 10.3 | 8.8 | 26 | 4.2 | 6.9 | 23.9 | 0.1 |
| | Kept | 6.8 | 6.2 | 10.1 | 3.5 | 6.4 | 21.8 | 0.0 |
| | Kept | 6.6 | 5.9 | 8.6 | 3.0 | 6.4 | 21.7 | 0.1 |

Requests for each operation on contended files fell from 0.068 to 0.046.

An earlier commit, `ca6725b`, did alternate with 0.2.0, on another machine. A cell is handoff / library / mount, then the
desktops, and the stolen cores in parentheses.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `1838a70`, fresh | 500 / 148 / 586; 105 (2.2) | 581 / 65 / 716; 40 (5.7) | 124 / 5.8 / 197; 4.5 (0.6) |
| `ca6725b`, fresh | 23 / 20 / 32; 10.5 (0.9) | 5.6 / 3.9 / 7.8; 3.0 (0.1) | 10.2 / 7.1 / 15; 5.2 (1.7) |
| `ca6725b`, kept | 30 / 20 / 52; 7.9 (0.2) | 4.8 / 3.8 / 6.9; 3.0 (0.1) | 8.6 / 6.9 / 11; 4.5 (0.9) |
| `ca6725b`, scans | 22 / 6.4 / 30; 4.7 (1.1) | 13 / 5.2 / 18; 3.8 (0.2) | 46 / 11 / 76; 7.6 (1.4) |
| A scanned record in those runs | 260 | 101 | 403 |

From `ca6725b` to `dfe68e4`, a handoff in the storm fell from 8.2 to 6.4 messages, but only from 211 to 180-197 us of
server time. The best runs did not improve.

### Throughput

The versions alternated on the machine of the first table, with the server on 8 cores.

| | `1838a70` | `dfe68e4` |
|---|---|---|
| Lock pairs a second | 147,100, 151,300 | 142,500, 164,500 |
| Their p99; server cores | 4.5, 4.2; 7.0 | 6.6, 5.8; 7.9 |
| Locked durable updates a second | 65,100, 72,400 | 49,700, 53,400 |
| Their p99; server cores | 18, 14; 7.0 to 7.2 | 21, 19; 6.1 to 6.2 |
| Delegated lock and unlock, p50 in ns | 71, 71, 71 | 71, 71, 71 |

**Durable updates are a quarter slower than in 0.2.0,** with a core less in use. The cause was [found later](../design/storage/durable-update-rate.md).
[One run of `4967122`](../design/server/server-message-cost.md) on another machine still had 63,900, and `b622f7e` had 48,800 to 57,200, so
a bisection should start between them. Lock pairs use 0.9 core more for no clear gain.

### The restart

The desktops' p99 stayed within 10 ms only from 6.9 to 7.1 s after the restart. The manual of 0.2.0 gave 1.6 s, with 256 KiB in
each file; that version was not run again. The workload's close ends 7 s after the kill, so the last slow interval is probably
caused by the clerks' CLOSE requests and not by the recovery. The timelines were not kept, so this is unconfirmed.

### Not measured

`close-after-a-year.toml`, a restart with snapshots, the delegated lock with a cached read, and the closes without writes
and with one file at a time. The close with 5% writes has one run instead of three.

## Figures from the manual of 0.2.0

They were measured with 256 KiB in each file, and not repeated. "Contended" means that the hypervisor took 6 to 10 cores.

| Figure | Target | 0.2.0 | 0.1.0 | Baseline (`02c81de`) |
|---|---|---|---|---|
| **Close: handoff p99** | 5 | **13.9, 107** | 4.3, 4.6 | 7,075, 7,421 |
| **Close: desktops' p99** | 10 | **2.9, 2.9** | 7,785, 7,785 | 6,979, 6,979 |
| Handoff p99 of clerks (library) | 5 | 3.8, 4.1 | 3.4, 3.7 | 78, 63 |
| Handoff p99 of batch jobs (mount) | 5 | 23, 191 | 5.5, 17 | 8,009, 8,387 |
| Later clerk locks, p99 | 10 | 4.1, 4.5 | 11, 10 | 80, 67 |
| Bystanders' p99: storm / quiet | 2 times | 7.9 / 3.9, 11 / 3.4 | 7.6 / 6.8, 8.1 / 8.1 | 671 / 12, 537 / 6.8 |
| Requests per operation on contended files | 0.15 | 0.076, 0.076 | 3.0, 3.0 | 2.8, 2.8 |
| Server memory without page cache, MiB | 512 | 310, 312 | 204, 188 | 134, 134 |
| Contended host: handoff p99 / desktops' p99 | 5 / 10 | 997 / 738, 999 / 570, 949 / 260, 405 / 38, 497 / 252 | 74 / 8,321 | 8,886 / 7,516 |
| TLS: handoff / desktops | 5 / 10 | 75 / 30, 126 / 42; contended 638 / 487 | | |
| 5% writes: handoff / desktops | 10 / 10 | 14 / 5.5 | | |
| No writes: handoff / desktops | 5 / 10 | contended 142 / 4.7 | | |
| One file at a time: handoff / desktops | 5 / 10 | 18 / 2.5 | | |
| Batch jobs scan: handoff / desktops / scan | 5 / 10 | 310 / 2.6 / 2,416 | | |
| All 20,000 at once: seconds until handed over | 0.3 | 0.65, 0.57; contended 1.5 | | |
| All at once: desktops' p99 | 10 | 143, 101; contended 369 | | |
| Normal day: desktops' p99 | 10 | 1.2 | | |
| Normal day: requests per operation above writes and cold reads | 0.005 | under 0.00001 | | |
| Restart at peak, seconds: last reclaim / desktops' p99 within 10 ms | 1 / 3 | 0.88 / 1.6 | | |
| Server-arbitrated lock pairs a second, 8 cores; median of three | 7 times NFS-Ganesha | 161,000; 4.3 times its 37,400 | | |
| Locked durable updates a second, 8 cores, for 2 s | | 73,700 | | |

### A desktop that stops

A desktop that stops after its handoffs blocks the requests for its ranges. These counts are from smaller
closes on a busy machine, and only requests on the stopped desktops' files are counted.

| Pause | With range delegations | `--no-range-delegations` |
|---|---|---|
| 12 of 600 desktops, for 3 s | 94 of 156 requests wait, for up to 3.1 s | None waits over 51 ms, in the one run of three that was not overloaded |
| 1 of 300 desktops, for over a lease | 124 of 144 wait, for up to 90 s | None waits over 93 ms |
| Requests per operation on contended files | 0.08 to 0.11 | 2.1 |

Without ranges, the full close would send about 600,000 requests a second, twice what this server carries.

One restart at 7178ab7 on the development machine, with 256 KiB in each file, had its last reclaim after 0.64 s and waits
back on target after 1.1 s, with no later spike. That does not explain the 7 s of the runs with 1 MiB.

## A second type of machine

`5142aa7` also ran on 32 virtual Xeon cores, in three rounds of five variants on one store; the manual has those runs. The same code
takes 4.4 server cores there instead of 6.5, and 15 of the machine's instead of 23. So the targets for cores depend on the machine
more than on anything that we changed. Two closes with 256 KiB files gave 1.3 / 1.1 (fresh) and 1.5 / 1.0. Flushes took 0.03 ms in both.

Two of the 15 runs had a handoff p99 of 151 and 83 ms, with a median of 0.3 to 0.4 ms and no stolen time. A stall of the log or of an event loop
should have shown in the desktops' and the batch jobs' p99, which stayed under 10 ms. So the suspect is the clerks' own processes, perhaps in
page faults on memory that the host had yet to provide. That is a guess: the runs were not traced.

The race workloads passed their history checks there, with 7,900 hits a second for files and 1,800 for ranges, of 10,000 attempts for the latter.
