# Members with IPv4 and IPv6 addresses were unreachable through referrals

- **Found by:** An independent tester of the clients.
- **Symptom:** An open in the volume hung if its members listened only on IPv4.
- **Cause:** Only the first address of each name was published.
- **Fix:** All are published.
- **Test:** `cluster/dual_stack_member_names_hide_volume`.
- **Cost:** A client may try more addresses.
