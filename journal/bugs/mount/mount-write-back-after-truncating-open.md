# A write-back undid a truncating open

**Found by:** An independent model tester of the core. After `open(O_TRUNC)` and a write of 3 bytes, the file had 5,003
bytes.

**Cause:** The kernel holds write-backs during `ftruncate`, but not during an open.

**Fix:** A truncating open of a mapped file first writes back and drops its pages.

**Tests:** `core/truncating_open_restores_mapped_data`.
