# A client never found the moved group of a nested volume

- **Found by:** An independent tester of the cluster.
- **Symptom:** Calls on a mount hung after the group of `/clients/east` changed its addresses.
- **Cause:** Only listed referrals with a path from the root were refreshed.
- **Fix:** The client also repeats the lookup that led to the group, with its credentials.
- **Test:** `cluster/moved_group_is_never_found`, also with `--library`.
- **Cost:** One more request for each refresh.
