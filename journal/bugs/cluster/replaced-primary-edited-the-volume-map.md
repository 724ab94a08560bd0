# A replaced primary edited the volume map (8.11, fixed)

Found by an independent model tester of the core. After the root primary had handed over for a stalled log, every `add-volume` failed.

**Cause.** Its server stayed attached until its store had stopped, and an attached server counted as the primary. It tried to create
each volume in the stopped store, and marked it as failed. By reading, it could also publish its older client rules.

**Fix.** Both need the primary's lease.

**Test.** `cluster/replaced_primary_edits_volume_map`

**Cost.** None.
