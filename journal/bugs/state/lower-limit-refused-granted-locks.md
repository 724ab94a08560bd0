# After a restart, a lower limit refused locks that were already granted (79.3)

**Found by.** A model tester of clusters, who reviewed the fix of 60.8.

**Symptom.** A client had 500 local locks, and a restart lowered `max_stateids_per_client` from 1,000 to 100. After a recall, its unlock and close
waited without a bound. The same mistake had a worse instance: with 500 locks at the server, the reclaim was refused and all were lost.

**Cause.** Transfers and reclaims may use four times the limit. That covers what the library grants under this server's limit, but not under an earlier one.

**Fix.** For a client with a recovery record, only the host's limit applies to them. That is the limit which bounds the server's memory.

| Other option | Why not |
|---|---|
| Let unlocks and closes shorten the refused transfer | A refused LOCK_TRANSFER may have stored some of its owners, and does not say which. It would not save the reclaim either. |
| Store the highest earlier limit | It needs a table, and a lowered limit would never apply to transfers again. |

**Cost.** Such a client that does not follow the protocol can use four times its host's share, as several clients of one host already could.

**What remains.** A transfer still waits while its host has four times its limit, at least 2 GiB of state. It was not run.

**Tests.** `core/close_waits_forever_for_refused_transfer`, `core/lower_limit_refuses_reclaim`. `core/long_refusal_of_transfer_loses_locks` had used a
lower limit to cause its refusal, and now hides the limit with a proxy.
