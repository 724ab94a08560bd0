# A blocked standard error or user database stopped all service

**Found by** independent model testers of the wire protocol and the core, as lost leases. After lease time stopped
for blocked loops, the outage remained.

**Cause.** Event loops wrote the log and called `getgrouplist` themselves.

**Fix.** `serve` writes its whole log on one thread. A caller waits 1 s for it once (with 0.1 s, a test on a
busy host read the log too early), and then not at all until the
queue is empty. `GroupCache` reads groups on another thread while that connection's input is paused. Both threads
share ownership of their state, so a blocked one is detached at exit. An earlier attempt, a queue for warnings, had
data races at shutdown.

**Tests.** `wire/blocked_log_stops_service`, `wire/blocked_user_database_stops_service`.

**Cost.** Log messages past 16 MiB are dropped and counted.
