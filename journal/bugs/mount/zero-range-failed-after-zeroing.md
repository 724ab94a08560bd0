# `FALLOC_FL_ZERO_RANGE` zeroed the range and then failed with `EDQUOT` (41.20)

- **Found by:** Reading.
- **Cause:** NFS has no such operation. The mount sent DEALLOCATE and then ALLOCATE, which a quota can refuse.
- **Fix:** It sends ALLOCATE first too, at the cost of one request. The second one can still be refused, if the usage is above the limit or another
  writer has taken the space. The data and the size are right by then, so the call succeeds and leaves a hole. State: fixed.
- **Not built:** An extension operation would be atomic and keep the allocation, but needs a new kind of mutation in the store.
- **Test:** `operator/full_quota_harms_nothing --scenario zero_range`.
