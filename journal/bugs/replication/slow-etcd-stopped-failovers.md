# No failover happened while etcd was slow (65.17)

Found by the model tester "group", as a lead. With 450 ms added to each sync of etcd, nobody took over in 30 s.

**Cause.** Every request had the standby timeout of 400 ms.

**Fix.** A member lets a response take twice as long as its previous request did, up to four timeouts. The timeout for connecting stays.

**Cost.** After a request has timed out, the next one to a paused etcd waits for up to 1.6 s.

**Test.** `group/slow_etcd_stops_failover`, which delays the responses instead of the syncs.
