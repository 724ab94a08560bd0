# `add-volume` silently ended a quota

**Found by** a model tester of the design (66.10).

**Symptom.** After `add-volume` on an empty directory with a limit of 1 MiB, a client wrote 4 MiB there.

**Cause.** The volume's root replaces the directory, and a tree's quota ends with its directory.

**Fix.** The command fails, and says to set the quota on the new volume. Moving it would work only within one group.
A restored root group renames such a directory, like one with files, to make room for a referral.

**Test.** `cluster/add_volume_drops_quota`.
