# A new quota was exceeded after a failover

- **Fault:** 68.18, found by the model tester "access".
- **Symptom:** A successor accepted up to 36 MiB above a limit that had been set a moment before.
- **Cause:** Each member charges the existing files in the background, and `set-quota` waits only for the primary.
- **Fix:** A promotion finishes that count first, as a start does. It delays only a failover that comes while a count runs.
- **Test:** `operator/new_quota_is_exceeded_after_failover`.

The script creates 100,000 entries on three members. Beside 20 other cases on four cores it twice ended with an error, once after a sync of 1 s had
caused a handover, so it is a load case.
