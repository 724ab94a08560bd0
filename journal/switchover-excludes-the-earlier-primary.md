# A switchover excludes the last member of 0.3.0 (7.22, open, not attempted)

Found by an independent model tester of the operator's procedures. After `admin switchover` on that member, it cannot rejoin until it
is upgraded.

**Cause.** A handover drops the previous primary from the in-sync set, and the successor records protocol 5 at once. Waiting for that
member would lengthen the last failover of every rolling upgrade.

**Test.** `group/switchover_excludes_earlier_primary`
