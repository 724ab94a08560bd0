# Replayed log data was served unverified

**Found by.** An independent tester of the store.

**Symptom.** A bit that flipped in the log after a restart became file data with a valid checksum.

**Cause.** Frames beyond the first 32 MiB were verified in one read, and then used through a mapping of the
log.

**Fix.** The mapping is removed. The verified frames stay in memory until they are applied.

**Test.** `store/replayed_log_served_unverified`.

**Cost.** A start briefly needs memory for the log after the last checkpoint: usually up to 64 MiB, and after
a crash under overload most of the log. Partly used buffers can double that.
