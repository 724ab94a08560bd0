# After a restore of etcd, a stale member overwrote a longer log of the same epoch (65.2)

Found by the model tester "election". The restored value listed voters that had since changed. One of them took over, and the others
discarded acknowledged writes.

**Cause.** Only a log of a later epoch counted as proof of an outdated value. After a restart, nobody remembered a version.

**Fix.** Each member stores the epoch and version of the latest state, with a position that it knows to be committed (`GroupProgress`), and
sends them in heartbeats. No election uses an earlier state, or a log below such a position. A new start of the group skips the highest
stored epoch. If the stale member takes over without reaching a witness, [the witness stays
out](returning-member-erased-acknowledged-writes.md).

**What remains.** The write follows the change. A power loss of every witness between the two, together with a restore of etcd, is not
covered. Commits could wait for it, but a standby with a full disk would then stop them.

**Cost.** One small synced file write on each member for each change of etcd's value, off the commit path.

**Test.** `group/restored_etcd_elects_stale_member_of_same_epoch`, `NoStaleMemberTakesOverWithARestoredStateOfTheSameEpoch`.
