# Removing a member stopped the group

Found by an independent model tester of replica groups. After a running primary was removed from `group.toml`,
or a lost member of a pair was replaced under another name, nobody served. A survivor that ran while the etcd
key was deleted reported "etcd is unavailable" for good.

**Cause.** A restarted member waited for every replica of the in-sync set, also one that it was not configured
to reach. A missing key counted as an outage.

**Fix.** A replica that is not configured counts as replaced. A missing key is reported as such, with the
remedy, and the procedure now stops all members first. Members do not recreate the key, because a wrong
endpoint looks the same.

**Tests.** `group/remove_running_member`, `group/replace_lost_member_of_two`,
`group/deleted_key_returns_from_peers`

**Cost.** None.
