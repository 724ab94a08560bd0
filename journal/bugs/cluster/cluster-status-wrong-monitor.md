# `cluster status` trusted any server at a monitor address

- **Found by:** An independent tester of the cluster.
- **Symptom:** A dead group was reported healthy from another group's answer.
- **Cause:** The answer's origin was not checked.
- **Fix:** Each probe first compares the group and member names.
- **Test:** `cluster/cluster_status_trusts_any_monitor`.
- **Cost:** One more request for each member.
