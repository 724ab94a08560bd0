# `revoke --pid` left the process's lock wait blocked (72.2)

**Found by:** A model tester. The job could not fail and exit, so its mount stayed fenced.

**Cause:** The revocation was checked only after a grant.

**Fix:** It cancels the pending requests of the process and of the revoked owners, which fail with `EIO`. A request that arrives at the same moment is checked before it is sent.

**Test:** `operator/revoked_process_keeps_waiting`.
