# A proxy's restart stalled a kernel client's unlocks in other groups for 60 s (63.13)

**Found** by the model tester "cluster": 58.7 to 59.5 s after HAProxy had closed the host's idle connection to the root group.

**Cause.** A drain needs a callback, and an idle Linux client reconnects only for its renewal, after two thirds of the lease.

**Fix.** A Linux client is told of a lease of at most 8 s, so it renews about every 5 s, the shortest interval that it uses. The server still enforces the real lease. The same shortens the wait after a restart or a failover.
The script took 3.6 s.

The proposal, to mark a host without a connection as overdue at once, was not built. That host's next write through an open descriptor would precede its drain, and fail with `EIO` after every restart of a proxy.

**Cost.** One request every 5 s from each idle host to each group that it uses. From reading, Linux also derives its TCP timeouts from that value, so it replaces a connection that makes no progress for about 8 s.

**Tests.** `KernelClientGuardTest.LinuxIsToldOfAShorterLeaseThanOtherClients`, and `cluster/closed_idle_connection_stalls_kernel_unlocks` on Linux 6.12.
