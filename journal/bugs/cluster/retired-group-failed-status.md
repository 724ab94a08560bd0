# A retired group made `cluster status` fail for ever

**Found by** model testers (90.6).

**Symptom.** After a group's volume was reassigned and its members were stopped, `cluster status` and every `admin --cluster` command exited with 1.

**Cause.** No group ever leaves the map, and both commands required an answer from each.

**Fix.** They ignore a group if none of its members answers, it is not the root group, and the map has no volume, lost volume or unconfirmed former copy on it.
`cluster status` still lists it. A command that removes a group would have been a new feature.

**Cost.** The outage of a spare group without a volume no longer fails those commands. `cluster targets` still lists a retired group, and each command
still waits up to 5 s for hosts that are switched off.

**Test.** `cluster/retired_group_fails_status`. The paused group of `ClusterTest.StatusReportsAMemberThatAcceptsButDoesNotAnswer` now has a volume.
