# With `nconnect`, an unlock overtook a killed program's write (63.6)

**Found** by the model tester "leads", with one of four connections delayed for 5 s.

**Cause.** An unlock waited for gaps in one sequence of xids. Each connection has its own.

**Fix.** A client with several connections is drained at each unlock and downgrade. A drain relies only on slots. A client counts as such while it has two open connections that it has used, and for good once it has returned
to an earlier one. A reconnection alone therefore costs nothing once the old connection has closed. Refusing the locks would have been simpler, but would fail correct programs after a half-open connection.

**Cost.** A drain for each unlock of such a host. In the script the lock passed on after 5.2 s, just after the write.

**Tests.** `KernelClientGuardTest.UnlockWaitsForADrainIfTheClientHasSeveralConnections`, and `wire/nconnect_unlock_overtakes_killed_write` on Linux 6.12.
