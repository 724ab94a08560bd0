# A size refresh delayed the locks of other groups

**Found by:** An independent model tester of the cluster. A lock in a healthy group waited for the whole outage of
another.

**Cause:** The list of changed files had a timeout, but the refreshes that follow it had none unless the file was
mapped.

**Fix:** After 1 s, a refresh delays only the locks of processes that have that file open.

**Tests:** `cluster/lock_grant_waits_for_an_unrelated_group`.
