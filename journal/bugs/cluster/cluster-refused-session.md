# One refused session disabled a group in a running client

- **Found by:** An independent tester of the cluster.
- **Symptom:** Client rules excluded a mount for 3 s, and it then gave EACCES permanently.
- **Cause:** A refusal without an earlier session aborted the group's core, also after an idle group was left.
- **Fix:** Only a starting client treats it as fatal. Otherwise the waiting calls fail, and the next call connects
  again.
- **Test:** `cluster/brief_refusal_disables_a_group_for_good`, also with `--new-client`.
- **Cost:** None.
