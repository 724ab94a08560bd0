# A restore recreated a volume's root as a plain directory (6.41)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** The root group was restored from a backup that predates its own volume, and `restore --path`
  brought the volume back. After a later loss of etcd's data, `add-volume` refused that directory.
- **Cause:** The restore is an NFS client, so a directory that it creates inherits its parent's volume ID.
- **Fix:** The restore changes nothing if it would create the root of an active volume, and asks for
  `add-volume`. State: fixed. A directory that an earlier version restored stays plain.
- **Test:** `cluster/restored_volume_root_is_plain_directory`.
