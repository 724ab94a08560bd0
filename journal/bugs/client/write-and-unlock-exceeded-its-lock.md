# `write_and_release` wrote past the end of its lock

**Found by** model testers (90.3).

**Symptom.** Five bytes under a lock of four overwrote the first byte of the next record, which another owner held.

**Cause.** The call was only a write followed by an unlock, and locks are advisory.

**Fix.** It fails with `EINVAL` before it writes, and the lock stays. In C and C++ the range is the part to unlock, and the owner may hold more, so comparing the size with
the range alone would have refused correct programs. The rule is that the owner holds the excess bytes. A Python `Lock` is its own owner, so it never does.

**Cost.** A program that guards a longer record with a shorter lock must call `write` and then unlock. So must one whose lock of the excess is still pending.

**Test.** `operator/write_and_release_exceeds_lock`. `CallOrderTest.WriteAndUnlockPrecedesTheOwnersNextLock` wrote past its lock to force a separate write. It now locks all that it writes.
