# `FALLOC_FL_ZERO_RANGE` beside a truncation left a third size (83.6)

**Found by:** A model tester who compared racing calls with each of their orders. 3 of 6 tries on 16 MiB left 1 or 3 MiB.

**Cause:** The writes of zeros extended the file again after another client's truncation, but only to the end of its former data.

**Fix:** The mount allocates the range again after those writes, as it does after punching a hole.

**Cost:** One more round trip and sync for each such call.

**Test:** `mount/zero_range_beside_truncation_leaves_other_size`.
