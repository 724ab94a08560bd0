# A mount repeated a truncating open

**Found by:** An independent model tester of the core (fault 3.23). The second truncation removed another client's stable write.

**Cause:** The mount repeats the opens that fail because another of its processes has lost a lock, and this one had taken effect.

**Fix:** A truncating open is not repeated.

**Tests:** `core/mount_repeats_truncation_after_other_lock_loss`.

**Cost:** One that is in flight at a revocation fails with `EIO`, like a write.
