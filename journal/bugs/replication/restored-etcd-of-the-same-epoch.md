# After a restore of etcd, a stale member overwrote a longer log of the same epoch (65.2)

Found by the model tester "election". The restored value listed voters that had since changed. One of them took over, and the others
discarded acknowledged writes.

**Cause.** Only a log of a later epoch counted as proof of an outdated value. After a restart, nobody remembered a version.

**Fix.** Each member stores the epoch and version of the latest state, with a position that it knows to be committed (`GroupProgress`), and
sends them in heartbeats. No election uses an earlier state, or a log below such a position. A new start of the group skips the highest
stored epoch. If the stale member takes over without reaching a witness, [the witness stays
out](returning-member-erased-acknowledged-writes.md).

**Second fix.** A restarted stale member still took over with an emptied voter while the witness was absent. The first change after the restored state was made by one
of its voters, so the voters prove a restore unless one has lost its disk. In that case a takeover among restarted members now waits for every member.
etcd cannot tell of its restore: with the same peers it has the same cluster ID, and the stale member has seen no later revision.

**What remains.** A stale member that has run throughout, cut off from all others and from etcd, sees exactly what the only standby of a dead primary sees, which must take over.
An older image among the voters looks like two voters after a power loss.

The write follows the change. A power loss of every witness between the two, together with a restore of etcd, is not
covered. Commits could wait for it, but a standby with a full disk would then stop them.

**Cost.** One small synced file write on each member for each change of etcd's value, off the commit path. After a power loss that destroys a voter, an absent member
that is no voter must be started or replaced too.

**Test.** `group/restored_etcd_elects_stale_member_of_same_epoch`, `NoStaleMemberTakesOverWithARestoredStateOfTheSameEpoch`,
`ARestartedMemberAndAnEmptyVoterWaitForAMemberThatMayKnowALaterState`.
