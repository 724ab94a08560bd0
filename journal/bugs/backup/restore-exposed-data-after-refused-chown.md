# A restore left earlier data under the current permissions (41.1)

- **Found by:** An independent tester of quotas.
- **Symptom:** The earlier owner's quota was full. `restore --path` reported 0 restored files, but the file had the earlier, private data with the current owner, mode and ACL.
- **Cause:** The restore erased the mark before its one SETATTR, so that the SETATTR made the erasure durable. Any failure or crash in between had this effect;
  a quota only made it likely. The check before the rewrite looked only at the current owner's quota.
- **Fix:** The permissions are set while the mark still refuses reads, and before the extended attributes. A failure leaves the file partly restored.
  The check before the rewrite includes the earlier owner's quota, with the other running rewrites for that owner. State: fixed.
- **Rejected:** Changing the owner first would make the check exact, but it refuses a file that has only grown since, and undoing it can fail too.
- **Tests:** `operator/restore_over_quota_keeps_wrong_owner`, `operator/full_quota_harms_nothing --scenario late_refusal`.
