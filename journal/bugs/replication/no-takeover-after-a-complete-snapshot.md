# No takeover just after a complete snapshot (7.25, open, not attempted)

Found by an independent model tester of replica groups, in the fix of 7.17. If the primary's disk is lost just after the snapshot, no
member becomes primary. With 50 ms added to each sync, that held for between 0.2 and 0.5 s after the snapshot. The procedure for the loss of
etcd's data restarted the group with the acknowledged write.

**Cause.** The standby takes a new disk ID at the last chunk, and is outside the in-sync set until the primary has recorded that ID in etcd.

**Test.** `group/snapshot_overwrites_only_in_sync_standby --after-snapshot`, which cuts the primary off from etcd to extend that period.
