# `recall` reported success for other groups' files

- **Found by:** An independent tester of the cluster.
- **Symptom:** `recall /clients` on group east said "ok" while `/clients/west` stayed delegated.
- **Cause:** The command recognized other groups by referrals, which only the root group has.
- **Fix:** On other groups, a path outside their volumes gives an incomplete result and exit status 1.
- **Test:** `cluster/recall_on_another_group_reports_ok`.
- **Cost:** None.
