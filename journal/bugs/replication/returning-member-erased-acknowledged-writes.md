# A returning member erased acknowledged writes (65.4)

Found by the model tester "leads". After the group had continued with its last copy, a recovered member with later writes joined and
discarded them.

**Cause.** A standby obeyed every request for a rewind or snapshot. That is right only if an election has compared its log.

**Fix.** Before either, the standby fetches the primary's epoch IDs (`has_log_conflict`). It stays out and says why if epochs were skipped
at the fork, if it knows an entry after the fork to be committed, or if an epoch has two IDs.

**Rejected.** The fork of a new start in etcd's value: a second deletion of the key forgets it, and so does a member of 0.5.0.

**Cost.** One more connection and round trip before a rewind or snapshot. A member whose entries after such a fork were not committed stays
out too, until it is emptied.

**Test.** `group/returning_member_discards_acknowledged_writes`, `LogConflictTest`. The simulator checks that no rewind within the
assumptions is refused.
