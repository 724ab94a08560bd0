# A client found a moved group after its grace period

- **Found by:** An independent tester of the cluster.
- **Symptom:** A group returned on new addresses after 18 s, and a live client lost its lock.
- **Cause:** The interval between requests to the root group doubled without bound.
- **Fix:** It is 4 s for a client with open files in the group, and at most 32 s otherwise.
- **Test:** `cluster/late_address_refresh_loses_locks`.
- **Cost:** During an outage, each such client makes a session at the root group every 4 s.
