# A parent's mode did not protect a volume (9.6)

**Found by** earlier work, and reproduced by an independent model tester of the cluster. A user whom a 0700 directory denied
read the volume below it at that group's address.

**Cause.** That group has its own copies of the directories above the volume, with mode 0755.

**Fix.** The root group's primary puts the owner and mode of each such directory that not everyone may search into the volume
map. The other groups require search permission by both. The check only restricts, and changes no stored mode: an earlier
attempt had opened a private directory.

That left a window: a `chmod` reached the other groups within two polls of etcd, and not during its outage.

**Second fix.** The groups learn of a restriction before it is made. A SETATTR that can take search access from someone, on a
directory above another group's volume, changes nothing and waits. The root group's primary publishes the requested security in
the map's `pending_parents`. Each other primary enforces it beside the current one, and adds its name. With all names the SETATTR
proceeds. After 10 s without them it fails with NFS4ERR_IO, and the entry is withdrawn. So a group never allows a search that the
root group's stored security denies.

- The root group lists the pending entries before it reads its directories, and an entry ends under the namespace mutex. So a
  published map has the pending entry or the new security.
- A group confirms only an entry that it has applied, and checks its lease after it has read the map. Its successor therefore
  reads that entry or a later map.
- A standby's copy of the map can be older than what its primary confirmed. So a new primary answers searches outside its volumes
  with NFS4ERR_DELAY until it has read the map again. Reclaims and I/O do not wait: they use filehandles.

**A new volume** had the same window, found by reading: its group served it before the root group had published its parents. Now
that group withholds the filehandles of the new directories, with NFS4ERR_DELAY, until it has applied a map in which the volume is
active. The root group writes that state and the parents together, and only after restrictions of those parents have begun to wait.
A separate acknowledgement in the map was rejected: a root group of 0.4.0 would never write it, and it would miss a parent that is
created later.

**Options.**

| Option | Why not |
|---|---|
| SETATTR refuses to remove search permission above a volume | Tried. The owner's `chmod 700` failed with `EPERM` in a healthy cluster, so the directory stayed open for good instead of for a second. |
| Make the change, and delay only the reply | During an outage the call fails although `stat` shows 0700, and after a failover its call record reports success without any confirmation. |
| Publish only the requested security | A `chown` would admit the new owner before it is made, and even if it then fails. |
| A new primary serves nothing until it has read the map | An etcd endpoint that died with the old primary would add its 2 s timeout to every reclaim. |

**Tests.** `cluster/known_19_parent_mode_does_not_protect_a_volume`; `cluster/private_parent_of_a_volume`, which fails on 0.4.0,
with its two outages and its failover; `cluster/new_volume_waits_for_its_parents`; `VolumeParentTest` and `PendingParentsTest`.

**Cost.** Such a `chmod` takes up to two polls of 0.5 s. It fails while etcd or a group below is down, or runs 0.4.0. A `chmod`
that grants access takes up to a second to arrive. Each failover reads the map once more.
