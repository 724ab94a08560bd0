# `restore --skip-volumes` restored nothing

- **Found by:** An independent model tester of clusters.
- **Symptom:** A directory of the snapshot had become a volume since.
- **Cause:** Only the source's referrals counted as volumes to leave out.
- **Fix:** The target's count too.
- **Tests:** `restore_ignores_skip_volumes`.
- **Cost:** None.
