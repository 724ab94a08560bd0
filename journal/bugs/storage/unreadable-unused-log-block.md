# An unreadable block after the end of the log stopped every start

- **Fault:** 64.5, found by the model tester "store".
- **Symptom:** `cannot read .../log`, without an offset. The salvage exported nothing, although every frame was intact.
- **Cause:** Recovery read 4 MiB at a time, and failed as a whole.
- **Fix:** After a failed window it reads only the blocks that it needs. An unreadable frame is restored from its copy.
- **Decision:** The finding proposed to treat every unreadable block as damaged. A device that fails all reads for a moment would then end the log early, and lose the
  acknowledged frames after the mark. So the start still stops, and names the offset, if the place of the next frame is unreadable and either its copy or `log.mark.copy` is too.
- **Test:** `store/unreadable_unused_log_sector`.
