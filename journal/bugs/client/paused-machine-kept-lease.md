# A paused virtual machine granted locks after its revocation (E9)

**Found by.** A model tester; the manual called it a limit.

**Symptom.** A client whose `CLOCK_BOOTTIME` stopped for a lease granted a lock that another client held.

**Cause.** The lease used only that clock.

**Fix.** `PauseDetector` compares it with the coarse wall clock at each entry, also in the fast path. A forward step above 100 ms
shortens the lease, and replies to earlier requests renew nothing.

**Cost.** One coarse clock read in each local lock and cached read. A lock and its unlock went from 102, 55 and 105 ns to 123, 76
and 117, in alternating runs on a busy host. A large forward step for another reason costs one renewal. A guest whose clocks all
stop still cannot tell, until its wall clock is set.

**Tests.** `operator/paused_machine_grants_after_revocation`.
