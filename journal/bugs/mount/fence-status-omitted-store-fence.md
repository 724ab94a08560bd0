# `fence-status` omitted the fence of stores (62.26)

**Found by:** A model tester. With `shared_mappings`, every lock gave `EIO` while the command said "not fenced".

**Cause:** The report listed only descriptions with a lost lock. A child's copy of a revoked descriptor keeps the `StoreFence` raised after the locker has exited.

**Fix:** While that fence is active, the report and the log include the revoked descriptions.

**Test:** `mount/fence-status-omits-store-fence`.
