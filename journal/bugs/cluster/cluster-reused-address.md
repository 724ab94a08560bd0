# A client took another group's server for its own

- **Found by:** An independent tester of the cluster.
- **Symptom:** A machine moved to another group, and at the next failover a client lost its locks.
- **Cause:** A referral's addresses counted as configured, so the store behind them was not checked.
- **Fix:** At a reconnection they are checked like learned ones, until the root group confirms them. A permanent check
  was rejected, because it would exclude a group whose store was replaced.
- **Test:** `cluster/reused_address_leads_to_another_group`, also with `--standby`.
- **Cost:** A group with a new store is accepted only after 4 s and an answer of the root group.
