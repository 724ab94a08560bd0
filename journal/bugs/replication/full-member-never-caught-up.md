# A member that a snapshot had filled never caught up (5.24)

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** Every later attempt failed to write `replica.json`, even after the data was deleted.
- **Cause:** The failed attempt's blocks stayed on the disk, and only one full copy was ever tried.
- **Fix:** On a nearly full disk, the installer first discards the blocks that its checkpoint does not refer
  to, and skips a log that does not fit. A full copy is tried again when the primary's data has shrunk by a
  tenth. State: fixed.
- **Tests:** `group/full_member_never_catches_up`.
- **Cost:** A disk that is too small receives part of a snapshot every 5 s.
