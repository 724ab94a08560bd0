# `shut_down` waited for a connection attempt (61.18)

**Found by.** A model tester.

**Symptom.** It took up to 5.2 s instead of 2 s.

**Cause.** `Connector::cancel` ended only the pause between attempts.

**Fix.** The waits for a name and for the TCP handshake check for it every 100 ms, and it shuts down the socket of a greeting.

**Cost.** One more descriptor during a greeting, if one is free.

**Tests.** `library/shut_down_waits_for_connection_attempt`.
