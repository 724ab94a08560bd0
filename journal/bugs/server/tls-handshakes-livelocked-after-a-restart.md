# TLS handshakes livelocked after a restart (60.4)

**Found by.** A model tester of load.

**Symptom.** With an RSA-4096 key and two event loops, 17 of 1,500 clients reclaimed within a grace period of 40 s. The others
lost their locks.

**Cause.** The server signed handshakes in order of arrival, also those that their clients had abandoned after 3.2 s. The queue
stayed longer than that, and the grace period ran meanwhile.

**Fix.** A ClientHello waits in a queue. Each loop answers one between two rounds of other input, so the rest of a handshake and
the reclaims go first. It takes the newest, and skips a peer that has closed. While a queue has more than one, the grace period
and the leases of clients without a connection do not run. All 1,500 reclaimed in 13 s; their first connections had taken 14 s.
The client is unchanged, so this also holds for those of 0.5.0.

**Cost.** A flood of handshakes from an allowed network postpones the expiry of disconnected clients for as long as it lasts.

**Tests.** `core/tls_reconnect_storm_loses_locks`, `RpcTlsTest.ReadsNoHelloOfAPeerThatHasGivenUp`, `OverloadTest`.

**Rejected.** In order of arrival, the server would work on the handshakes that are closest to their timeouts. Stopping lease time
altogether would also stop the timeouts of parked requests and recalls.
