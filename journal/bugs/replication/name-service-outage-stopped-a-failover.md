# A name service outage left the group without a primary (65.9)

Found by the model tester "group". The election succeeded over the open heartbeat connections, but no standby could open its log stream.

**Cause.** Each connection resolved the member's name again.

**Fix.** Streams and repairs use the last resolved addresses. Only a new heartbeat connection resolves the name, and keeps the previous
addresses if that fails.

**Test.** `group/name_service_outage_stops_failover`, also with `--kill`.
