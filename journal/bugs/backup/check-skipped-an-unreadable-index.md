# `check --skip-data` passed without a readable index (6.12)

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With the pool file gone, the command exited with 0, although it had not verified the free-space map.

**Cause.** `check_allocation` ended early at an unreadable index node, and returned no problem.

**Fix.** It reports each file whose index or history is unreadable.

**Test.** `operator/check_skip_data_ignores_unreadable_index`.
