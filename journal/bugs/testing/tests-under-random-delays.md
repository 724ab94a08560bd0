# Tests under load and under random delays

**Method.** The suites on real time and the fault cases ran repeatedly on 12 cores, at host loads of 100 to 330. Further runs preloaded a library that delays a thread
at random around its polls, sends, writes and syncs, for at most a fifth of its time. Delays of up to 50 ms failed no test, apart from those that preload a library
themselves. Delays of up to 200 ms failed five tests only by their total duration, and found these:

| Failure | Cause | Fix |
|---|---|---|
| `EIO` in two tests that wait for a revocation | [A fault of the server](../state/server-pause-failed-a-waiter.md) | In the server |
| `wire/many_client_ids_hold_state --expired`: `std::bad_alloc` | The test limits the data segment to 1,024 MiB. The [heap reserve](../../design/server/heap-reserve.md) mapped blocks until 3 MiB were left, under every limit tried. With every second client silent from the start, the server aborted in the first run. | A server with such a limit has no reserve. It then maps 929 MiB, and that run also passes with 900 MiB. |
| `cluster/mount_lock_queries_every_group` counted too many requests | It counted the renewals of change leases too, 0.8 in each second, so it failed if its locks took over 31 s. | It subtracts the renewals after the first 15 s. The fault that it guards against sends a request for each lock. |
| `group/two_voters_after_power_loss` | It read the reason for the outage once more, and during a stall of the other running member that reason rightly names it too. | It waits for the expected reason. |

The load alone found these, besides [a deadlock of a script](restart-waited-for-its-own-close.md) and [a timeout](tests-that-raced-a-timer.md):

| Failure | Cause | Fix |
|---|---|---|
| `mount/chmod-during-squashed-search` on Linux 6.12 | Its proxy connected to the server just as that was killed. It expected only `ECONNREFUSED`, got `ECONNRESET`, and stopped accepting. | It handles any error, as the other proxies do. |
