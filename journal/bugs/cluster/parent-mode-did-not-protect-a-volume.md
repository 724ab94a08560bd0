# A parent's mode did not protect a volume (9.6)

**Found by** earlier work, and reproduced by an independent model tester of the cluster. A user whom a 0700 directory denied
read the volume below it at that group's address.

**Cause.** That group has its own copies of the directories above the volume, with mode 0755.

**Fix.** The root group's primary puts the owner and mode of each such directory that not everyone may search into the volume
map. The other groups require search permission by both. The check only restricts, and changes no stored mode: an earlier
attempt had opened a private directory.

**Open.** A `chmod` reaches the other groups within two polls of etcd, and not during its outage. Making the `chmod` wait for
every group was not attempted: it would hang while one is down.

**Failed attempt.** SETATTR refused to remove search permission above a volume. In `cluster/private_parent_of_a_volume` the owner's
`chmod 700` then failed with `EPERM` in a healthy cluster, so the directory stayed open for good instead of for a second.

**Tests.** `cluster/known_19_parent_mode_does_not_protect_a_volume`, and `cluster/private_parent_of_a_volume`, whose
`--immediate` stays open.

**Cost.** A `chmod` that grants access also takes up to a second.
