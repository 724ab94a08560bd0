# A damaged last frame passed for a torn write after a power loss (5.7)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A stable write vanished with no error.
- **Cause:** No reply waited for the sync of a mark.
- **Fix:** The commit syncs `log.mark.copy` after the frame. One sync for both cannot work: the mark could
  then survive a frame that is really torn, and the server would refuse to start after a plain power loss.
  State: fixed.
- **Tests:** `store/power_loss_hides_damaged_frame`. It rolled both marks back unconditionally, which no fix
  could pass. It now stalls their syncs, and rolls back those that the reply did not wait for.
- **Cost:** A second sync in each commit, so up to twice the disk latency for a stable write. Three runs on a
  heavily loaded host were too noisy for a ratio: one writer had a median of 0.6 to 1.3 ms before, and 0.7 to
  2.0 ms after.
