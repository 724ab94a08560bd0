# A switchover just after etcd had failed stopped the group

- **Symptom (17.5):** Within one lease after etcd stopped, a switchover was accepted, and nobody served until etcd returned.
- **Cause:** The primary ignored the failure of its own probe, and the successor's report on etcd is one poll old.
- **Fix:** The switchover requires an answered probe. It repeats the probe for three leases, because a write to a busy etcd can time out.
  A primary that is stopping still tries to hand over.
- **Cost:** A primary that alone cannot reach etcd refuses the command. Stopping it still hands over.
- **Test:** `group/switchover_without_etcd_stops_group`.
