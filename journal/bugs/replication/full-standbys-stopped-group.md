# Standbys that filled before the primary stopped the group (5.22)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** Writes, deletions and opens hung, also after a restart.
- **Cause:** The primary admitted writes by its own space. No standby could store them, so the deletions
  behind them never committed.
- **Fix:** Heartbeats carry each pool's capacity. Unlike free space, it does not go stale during fast writes.
  The primary refuses writes once its pool reaches the largest capacity of an in-sync standby. State: fixed. A
  standby of 0.3.0 reports none, and another program that takes a standby's last block still stalls it until
  space is freed.
- **Tests:** `group/full_standby_stops_group`, also with `--pair --restart`.
- **Cost:** A group holds no more than its second largest in-sync disk.
- **Second trigger:** A slow backup on a standby kept overwritten blocks there only, which the limit does not
  see. That backup now fails when the pool passes its capacity, and the standby appends nothing more until
  those blocks are free. Test: `group/standby_backup_stops_pair`.
