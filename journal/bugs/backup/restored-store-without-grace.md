# Two clients held one lock after a whole restore

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A cut-off client kept granting locks locally while the restored server granted them to
  another.
- **Cause:** A backup has no client records, so the restored store had no grace period.
- **Fix:** The installer stores one record for the unknown clients, which starts a server-wide grace period
  and survives restarts. Reads are served, since nobody can reclaim or resend.
- **Tests:** `whole_restore_grants_held_lock`,
  `ARestoredStoreServesOnlyReadsDuringItsFirstLeaseEvenAfterARestart`.
- **Cost:** Locks and writes wait for one lease after the first start. The procedure test waited for that
  twice, 180 s in all. It now gives a lease of 10 s to the backup's source and to the restored member, and
  returns to the default before the next failover under load.
