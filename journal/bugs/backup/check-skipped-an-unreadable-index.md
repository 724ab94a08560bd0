# `check --skip-data` passed without a readable index (6.12)

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With the pool file gone, the command exited with 0, although it had not verified the free-space map.

**Cause.** `check_allocation` ended early at an unreadable index node, and returned no problem.

**Fix.** It reports each file whose index or history is unreadable.

**Test.** `operator/check_skip_data_ignores_unreadable_index`.

**Open.** After `restore --path` of a file whose index nodes are all damaged, `check` can keep reporting that index. It did when the
restore shortened the file from 900 blocks to 100 or 400, or from 400 to 0. It did not from 100 blocks to 1, or without a truncation.
The cause is not isolated.
