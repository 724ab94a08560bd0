# Renames got ENOSPC while the pool had free space

- **Fault:** 74.3, found by a model tester of the fix of 64.4, which caused it.
- **Symptom:** After a deletion on a full disk, a burst of renames with paths of 3.5 KB failed for about 1 s, with 90 MiB available.
- **Cause:** The free space was in the pool, which returns it to the file system only as that runs short.
- **Fix:** While clients have space, audited changes wait for the audit log instead of failing, and no event is dropped.
- **Test:** `store/audit_log_refuses_renames_with_free_space`.
