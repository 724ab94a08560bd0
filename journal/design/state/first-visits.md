# A first visit still waits for the log

**Problem.** A user's first [witnessed open](witnessed-opens.md) on a client in 2 s waits for the commit that records the client as a visitor. In the close those are 2.3% of the handoffs, and 12 to 35% of
the waits over 2 ms ([where the time goes](../../measurements/where-the-time-goes.md)).

## Why something must be durable first

Suppose that the server answers the open, crashes before the commit, and that the witness dies too. The visitor holds a lock under a valid lease, and the file must wait for it. The log is all that is left,
and it does not distinguish this client from any other that was connected. A clerk's first handoff is even its first open, so the log does not know the clerk at all.

So either the visit waits for a commit, or a lost witness's files wait for clients that have never visited. The commit already starts at the open, and overlaps the recall.

## Options

| Option | Why not |
|---|---|
| The witness keeps the visitor's row too | It fails in just the case for which the row exists: the witness is lost. Witnesses of 0.5.0 could not keep it either. |
| Record every client as a visitor when it connects | Safe. But a lost witness's files would wait for every absent client, which is the [fault of wildcard records](../../bugs/state/absent-clerk-blocks-unrelated-files.md) in a rarer case, and weakens a documented bound. A program that only examines files would also store and erase two rows. |
| The same, until the client's first open | It has that cost for idle clients only. But it helps only a program whose first open ever is a visit: the generator's clerk, and hardly a real one. |
| One row that says "anyone", stored when first visits overlap | A standby of 0.5.0 would ignore it, and a visitor that returns first would have no record to reclaim with. |
| When first visits overlap, record all connected clients in advance | It needs no new row. But it is 7,000 rows at the start of the storm, and a failover in the storm would count every paused desktop as a visitor. |
| A longer lifetime of the row | It spares no clerk's first visit. |

None was built. Each one that is safe gives up availability after a restart, for one commit in a client's first handoff.

## The upper bound

`e7f64db0` skips the wait, which is unsafe. It and its parent ran the full close in turn, shortened to 7 s, with 256 KiB in each file, on a disk and 32 EPYC cores. At most 0.32 cores were stolen. Times are in ms.

| | Library handoffs of the first 20 ms, p50 | Library's p99 | The same without the first 100 ms | Handoff p99, with the mount |
|---|---|---|---|---|
| With the wait | 2.91, 1.76, 1.98 | 8.46, 2.47, 2.76 | 8.40, 2.23, 2.52 | 15.3, 7.7, 5.1 |
| Without | 1.29, 1.16, 1.19 | 2.67, 3.15, 3.08 | 2.66, 2.54, 2.98 | 3.7, 35.4, 4.3 |

So a first visit loses 0.6 to 1.6 ms, and the library's p99 about 0.2 ms, which is less than two runs differ by. Without any first visit that p99 is still over 2.2 ms.
Four runs on a shared machine resolved nothing: the hypervisor took 1.4 to 8.3 cores, and the medians were 28 to 570 ms.

A first handoff is also slow for another reason. In a profile at a twentieth of the size, a clerk had 43 page faults in the storm, which took 0.3 ms in all. About 20 are the first use of code,
and 17 are the stacks of its eight threads.
