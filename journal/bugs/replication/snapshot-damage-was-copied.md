# Damage in a snapshot was copied to a new member

**Found by.** An independent tester of groups.

**Symptom.** `check` failed on the new member, although a third member had the block.

**Cause.** The copy asked for the version's start position. The responder finds old versions only by a
snapshot's position, and answered from the current one.

**Fix.** The repairer translates each position to that of a snapshot with the same version. That covers the
scrub too.

**Test.** `group/snapshot_damage_is_copied`.
