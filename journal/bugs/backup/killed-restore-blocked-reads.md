# After a killed restore, reads hung instead of failing

- **Fault:** 72.1, found by the model tester "operator's tools".
- **Cause:** A read of a marked file waited while any restore had it open. Nothing conflicts with an expired restore, so the server kept it for two weeks. The earlier tests' readers could prove its death.
- **Fix:** A read waits only for a restore whose lease has not ended.
- **Test:** `operator/interrupted_restore_blocks_reads`.
