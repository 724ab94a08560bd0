# A switchover waited for a stalled block pool (7.18, fixed)

Found by an independent model tester of the core. `admin switchover` or SIGTERM during a stalled cold read stopped the whole group for
as long as the stall lasted.

**Cause.** The primary ended its replies and then called `LogStore::stop`, which joins the read threads, before it stepped down.

**Fix.** `begin_handover` sets a deadline first. After one lease the member steps down itself, for the requested successor.

**Test.** `group/switchover_with_stalled_pool_stops_group`, also with `--sigterm`.

**Cost.** None.
