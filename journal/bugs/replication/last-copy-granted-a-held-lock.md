# The last surviving copy granted a held lock (7.20, fixed)

Found by an independent model tester of the operator's procedures. The operator continued from a member that had been down. It granted
a lock at once, while the holder, which could not reach it, had 80 s of its lease left.

**Cause.** That copy had no recovery record of the holder. Only `restore` allowed for unknown clients.

**Fix.** `record_unknown_clients` adds the record of a restored store in three cases: a former member serves alone, it starts a new
group as a single server, or a group starts without its etcd key while a member is empty. The primary logs it before any standby can
copy the store. For a single server, the file `replica-group.ending` carries the need across a refusal or a crash.

The copy's own client records stay, so that clients keep their locks if it was in sync. By reading, a copy that was not in sync can
therefore accept the reclaim of a client that the group revoked later. The manual says so.

**Tests.** `group/last_copy_grants_held_lock`, also with `--alone`. `SharedRulesTest`, `AbandonedHistoryTest` and
`group/returning_members_serve_beside_last_copy` use these procedures, and now have short leases to get through the grace period.

**Cost.** The store serves only reads for its first lease, also if the copy was in sync.
