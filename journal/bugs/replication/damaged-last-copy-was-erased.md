# A damaged last copy was erased

Found by an independent model tester of replica groups. One byte of the last surviving copy's log was damaged.
The manual's procedure started two empty members beside it, which formed an empty group and overwrote it, with
`health` ok.

**Cause.** A member reported a store that does not open as empty.

**Fix.** Heartbeats say that a store is damaged, and no group starts while one is. `replica-group.json` keeps
the store ID, so a damaged copy of another store is not overwritten by a running group either.

**Tests.** `group/damaged_last_copy_is_erased`

**Cost.** After the loss of etcd's data, a damaged member must be emptied by hand.
