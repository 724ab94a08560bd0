# A restored etcd elected a stale member

- **Symptom (17.6):** All members started with an etcd backup. The member that had been stopped since the backup took over, and
  overwrote the other two, whose disks had been replaced meanwhile.
- **Cause:** A candidate compared logs only with disks of the recorded in-sync set, and it was the last of those.
- **Fix:** A log of the group's store with a later epoch than etcd's proves that the key is outdated. No member that reaches it claims or
  promotes, and the status gives the procedure for a lost key.
- **Also (17.7):** That procedure stopped a group with one upgraded member, which recorded its own protocol version for the log. It now
  records the lowest version that holds the same log.
- **Tests:** `group/restored_etcd_elects_stale_member`, `group/etcd_loss_stops_half_upgraded_group`.
