# A restore above another group's volume restored nothing

- **Fault:** 67.9, found by the model tester "operator".
- **Cause:** The omitted volume counted as a problem of the plan, and any such problem ends the restore.
- **Fix:** Volumes are reported after the plan is accepted, like damaged paths.
- **Test:** `cluster/restore_above_volume_does_nothing`.
