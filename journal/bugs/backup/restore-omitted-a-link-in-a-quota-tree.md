# A restore omitted a name in a tree with a quota (41.6)

- **Found by:** An independent tester of quotas.
- **Symptom:** A file had links inside and outside the tree. The restore created the outer one, and the inner one failed with `EXDEV`, also when repeated.
- **Cause:** No link may bring a file into a tree, so that no user can stop another's file from growing.
- **Fix:** A restore's link may, if the file fits in the quota. The server requires uid 0 besides the restore's client name. State: fixed.
- **Rejected:** Creating the innermost name first fails if the outer one still exists, or for links in two sibling trees. A copy would split one ledger into two.
- **Tests:** `operator/restore_omits_link_in_quota_tree`, `QuotaTest.ALinkThatMayEnterATreeMustFit`.
