# One unresolvable member name blocked all referrals

- **Found by:** An independent tester of the cluster.
- **Symptom:** After the root group's members restarted, opens in other groups hung.
- **Cause:** The map was not loaded until every name resolved.
- **Fix:** The map is read first. Names are resolved on another thread, and those that fail are left out and retried.
- **Test:** `cluster/unresolvable_member_name_blocks_all_volumes`.
- **Cost:** None.
