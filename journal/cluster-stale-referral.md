# A stale referral leads to another group (open)

- **Found by:** An independent model tester of the cluster fixes. 0.3.0 has it too.
- **Symptom:** An address passed from one group to another. A client that had started before got ENOENT for existing files.
- **Cause:** A referral identifies a group only by its addresses. At the first connection the client has no store ID to
  compare, and `Driver::find_or_add_channel` takes two lists with one common address for one group.
- **Fix:** None. Referrals need a group identity, which changes the protocol. Restart the clients after such a move.
- **Test:** `cluster/stale_referral_leads_to_another_group`, also with `--new-volume`.
