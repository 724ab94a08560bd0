# Running clients kept using a reassigned volume's former copy (66.3)

**Found by.** A model tester.

**Symptom.** Two clients held the lock of `/ledgers/new`, in different groups.

**Cause.** The former group kept serving the directory, and a client never asked for a referral again while that answered.

**Fix.** A group answers NFS4ERR_MOVED for the root of a volume that the map gives to another, and NFS4ERR_STALE for its handles.
The client then forgets the referral. A lead belongs here: a refreshed referral with another store no longer redirects the other
volumes of its channel.

**Cost.** The abandoned files are reachable only through a backup.

**Tests.** `cluster/reassigned_volume_has_two_copies`.

## A former group that cannot reach etcd

**Cause.** `--reassign` did not wait for that group, so that it also worked while the group was down. But a group serves without etcd,
and nobody can tell one that is cut off from one that is destroyed.

**Fix.** The command first enters the group in the lost volume's `former_groups`. That group stores the new owner as a `PeerVolumeRow`,
refuses its copy, and confirms once the row is durable and its directory leases have ended. Only then is the volume added. After 10 s
the command fails. For a destroyed group the operator states the fact, with `--former-group-stopped`.

**Also found.** Only the map made a copy abandoned, so a second loss of the map brought it back. The row now does too.

**Rejected.** Withdrawing the request after the timeout: the group may have applied it already. A lease on the map: an outage of etcd
would stop every volume.

**Cost.** A script that reassigns from a stopped group, or from one of 0.5.0, needs the option.

**Tests.** The script with `--no-etcd`, `--stopped` and `--lost-again`.
