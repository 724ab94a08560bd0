# Mounting a failed group's volume ignored `connect_timeout`

- **Found by:** An independent tester of the cluster.
- **Symptom:** `mount ROOT:/east` neither mounted nor failed while group east was down.
- **Cause:** The timeout covered only the connection to the root group.
- **Fix:** It also limits the lookup of the mounted path.
- **Test:** `cluster/mount_of_a_failed_volume_ignores_connect_timeout`.
- **Cost:** None.
