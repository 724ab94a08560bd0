# Running clients kept using a reassigned volume's former copy (66.3)

**Found by.** A model tester.

**Symptom.** Two clients held the lock of `/ledgers/new`, in different groups.

**Cause.** The former group kept serving the directory, and a client never asked for a referral again while that answered.

**Fix.** A group answers NFS4ERR_MOVED for the root of a volume that the map gives to another, and NFS4ERR_STALE for its handles.
The client then forgets the referral. A lead belongs here: a refreshed referral with another store no longer redirects the other
volumes of its channel.

**Cost.** The abandoned files are reachable only through a backup. The former group serves them until it reads the map, because
`--reassign` must also work while that group is down.

**Tests.** `cluster/reassigned_volume_has_two_copies`.
