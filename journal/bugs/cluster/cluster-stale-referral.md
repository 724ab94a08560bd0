# A stale referral led to another group (8.10, fixed)

- **Found by:** An independent model tester of the cluster fixes. 0.3.0 has it too.
- **Symptom:** An address passed from one group to another. A client that had started before got ENOENT for existing files.
- **Cause:** A referral identifies a group only by its addresses. At the first connection the client has no store ID to
  compare, and `Driver::find_or_add_channel` takes two lists with one common address for one group.
- **Fix:** Each primary puts its store ID into the volume map, and referrals carry it in an entry that 0.3.0 clients skip and
  kernel clients never get. A client refuses a member with another ID, and never merges two groups whose IDs differ.
- **Cost:** It needs new clients, and new primaries in the root group and the volume's group.
- **Test:** `cluster/stale_referral_leads_to_another_group`, also with `--new-volume`.
