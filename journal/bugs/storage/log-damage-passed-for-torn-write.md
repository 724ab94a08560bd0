# Damage to the last frames passed for a torn write

**Found by.** An independent tester of the store.

**Symptom.** A stable write vanished without an error if `log.mark` was zeroed, or if the server was killed
within 25 ms.

**Cause.** The copy of the mark was read only if the mark was empty, and both lagged behind the replies.

**Fix.** Recovery takes the higher of the two valid marks. The commit thread writes the copy after each sync
and before the replies. The copy is not synced, so the window remains after a power loss; closing it needs a
second sync in each commit.

**Test.** `store/damaged_mark_hides_log_damage`, `store/known_03_damaged_last_frame`.

**Cost.** One buffered write of 20 bytes in each commit.
