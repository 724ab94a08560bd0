# A parked write was applied after `admin revoke` had returned (11.5)

**Found by.** An independent model tester of the core.

**Symptom.** A write that waited for another client's recall was applied and acknowledged after the command.

**Cause.** The check before each operation looked for a revocation, but the command only fences.

**Fix.** It looks for both. See [the durable fence](revocation-undone-by-restart.md).

**Tests.** `core/parked_write_lands_after_revocation`, `ParkedTruncationOfAFencedClientFails`.

**Cost.** None.
