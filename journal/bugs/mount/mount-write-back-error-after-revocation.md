# A revoked store failed a new descriptor's close

**Found by:** An independent model tester of the mount. The `close` gave `EIO` and kept its lock.

**Cause:** The mount failed the write-back. The kernel reports that to any later call on the file, and then skips FLUSH.

**Fix:** A write-back never fails. The mount records the loss, and reports it to the descriptors that were open by then.
An open first drops the revoked pages.

**Tests:** `mount/new-descriptor-fails-after-revocation`.
