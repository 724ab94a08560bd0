# After a failed reassignment, add-volume named the wrong group (79.2)

**Found by:** A model tester who reviewed the fix of 66.3, which caused it. No release has it.

**How it showed:** After `add-volume --reassign` had timed out, the refusal of the original group said that the new group held the files. Following its advice gave an empty volume.

**Cause:** The reassignment overwrites the lost volume's group, and the message ignored the former groups.

**Fix:** While there are former groups, the refusal says that the reassignment is unfinished, and names them all.

**Test:** `cluster/failed_reassignment_names_the_wrong_group`.
