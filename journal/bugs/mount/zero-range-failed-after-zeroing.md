# `FALLOC_FL_ZERO_RANGE` zeroed the range and then failed with `EDQUOT` (41.20)

- **Found by:** Reading.
- **Cause:** NFS has no such operation. The mount sent DEALLOCATE and then ALLOCATE, which a quota can refuse.
- **First fix:** It sent ALLOCATE first too. The second one could still be refused, if the usage was above the limit or another
  writer had taken the space. The call then succeeded with a hole, in which a later write could fail (69.32).
- **Fix:** After the ALLOCATE, the mount writes zeros over the range's data, which no quota refuses. Only a full disk makes it punch a hole as before.
- **Cost:** Two SEEKs and a WRITE for each MiB of data in the range, and the disk space of those zeros. Holes cost nothing.
- **Not built:** An extension operation would be atomic and cheaper, but needs a new kind of mutation in the store and its log.
- **Test:** `operator/full_quota_harms_nothing --scenario zero_range`.
