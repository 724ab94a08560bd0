# A case of `--reassign` raced the group that it reassigns to

**Found by.** One run of CI: `cluster/reassigned_volume_has_two_copies --no-etcd` ended in an error.

**Cause.** After it deleted the map, it waited only for the former group to enter it again. The new group had not, so the command gave "has not joined" instead of the refusal that the
script expected, and the script never restored its packets. The harness's `add_volume` waits for that, but this script runs the command itself.

**Fix.** It waits for both groups, as `failed_reassignment_names_the_wrong_group` does. No check changed.
