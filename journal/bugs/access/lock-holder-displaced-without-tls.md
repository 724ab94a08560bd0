# Without TLS, a client still displaced a kernel client that held locks (9.5)

**Found by** reading, during the first fix of eviction by owner string. The claim succeeded from the same address, and from
any address between a server restart and the victim's return.

**Cause.** A new verifier at the same address counted as a reboot. The recovery record had no verifier, so any
claim of the owner took it.

**Fix.** The record has the verifier, after the fields that earlier releases read. A new verifier waits for the lease or
the grace period if the address differs, or if the client is a lock user. CREATE_SESSION checks again, because the client may
have locked since the EXCHANGE_ID. A client that returns with its verifier may have any address.

**Rejected.** Trusting a privileged source port, or the close of the old connection. A proxy hides the first, and a partition
causes the second.

**Tests.** `wire/other_host_takes_recovery_record`, `LinuxRecoveryTest.NewVerifierAtTheSameAddressWaitsForALockUsersLease`.

**Cost.** A kernel client without TLS that crashes soon after a lock cannot mount until a lease after the crash. Records of
0.3.0 have no verifier, so the grace period of the upgrade itself is unprotected.
