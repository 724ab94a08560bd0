# Mutation check of the simulator

## Problem

A simulator that passes may be checking nothing. `tests/simulation/check_mutations.py` removes one
safeguard at a time from a temporary copy of the tree, and looks for a failing seed.

The client first had run-time switches for this. They were deleted: a switch that turns a safeguard
off does not belong in production code, and a text replacement can remove any line without the help
of its component. The cost is a rebuild for each mutation, about 6 minutes in all, so the check is
not part of the test suite. It stops with an error when a replacement no longer matches the source.

## Result at e5da5a6

39 of 40 mutations were detected. The table has the lowest failing seed and the check that failed.

| Mutation | Seed | Check |
|---|---|---|
| `server_referring_calls` | 0 | recall |
| `server_no_grant_during_recall` | 1 | retention |
| `server_no_delegation_of_shared_file` | 0 | exclusion |
| `server_recall_wait_bound` | 980 | wait |
| `server_seqid_check` | 1 | fencing |
| `server_reply_cache` | 1 | retention |
| `server_full_lease` | 4 | retention |
| `server_stall_consumes_no_lease` | 40 | retention |
| `server_refusal_consumes_no_lease` | 244 | retention |
| `server_durable_revocation` | 560 | fencing |
| `server_durable_missed_grace` | 103 | fencing |
| `server_durable_record_before_grant` | 3 | retention |
| `server_per_file_grace` | 0 | exclusion |
| `server_full_grace_period` | 17 | retention |
| `server_reclaim_check` | 3 | fencing |
| `server_fence_waits_for_lease` | 10 | exclusion |
| `server_stable_write_waits` | 7 | data |
| `server_commit_waits` | 3 | data |
| `store_log_sync` | 1 | data |
| `store_data_sync_before_checkpoint` | 0 | data |
| `client_referring_calls` | 0 | retention |
| `client_deadline` | 4 | exclusion |
| `client_deadline_from_send_time` | 1 | fencing |
| `client_no_renewal_before_reclaim` | 3 | retention |
| `client_lock_transfer` | 2 | exclusion |
| `client_local_grants_stop_at_return` | 62 | liveness |
| `client_resends_unstable_writes` | 8 | data |
| `client_resends_only_newest_bytes` | 18 | data |
| `client_cache_ends_at_deadline` | 1507 | fencing |
| `client_commit_before_unlock` | 8 | data |
| `group_lease_gate` | 12 | failover |
| `group_lease_wait` | 20 | failover |
| `group_acknowledgements` | 0 | data |
| `group_in_sync_claim` | 54 | failover |
| `group_witness_for_old_disk` | 280 | data |
| `group_joiner_counts` | 1 | data |
| `group_rewind_limit` | 2966 | data |
| `group_keeps_in_sync_copy` | 2034 | liveness |
| `client_owner_call_order` | 14463 | exclusion |

`client_commit_reports_loss` (seed 670, fencing) and `server_overdue_needs_a_message` (seed 827, wait)
were added later, with the checks that detect them; see
[promise-check.md](promise-check.md).

## What was missed, and why

- **Reclaiming a delegation after DELEGRETURN was sent** passed 60,000 seeds, and 30,000 more when
  the client also forgot the recall. The likely reason is that this server tolerates it, because
  Linux does it: it admits the successor's reclaim and recalls the delegation at once. The Spin
  model's server does not, and there the removal fails. The mutation is no longer in the list.
- **The client's wait for a referring call** passed 10,000 seeds alone. A fallback for servers that
  send no referring calls covers the same case, so the mutation now removes both.
- **Counting a joining standby** and **the rewind limit** each passed 30,000 seeds. Clients see the
  damage only if that one replica later becomes primary. Two direct invariants were added: every
  replica that etcd lists has every committed position, and equal logs mean equal files.
- Two detections in the first run were false: the seed failed without the mutation too. The script
  now reruns each failing seed on the unmodified build.

## With range delegations

The script no longer copies and rebuilds the tree. It compiles the changed file alone and links it
before the libraries, so mutations run in parallel; the eight of CI's sample take 8 s on 32 cores.

Of 77 mutations, 67 have been detected, at various commits. Two needed a new fault:

- The sequence check of a callback reply passed 8,000 seeds, because one connection delivered
  everything in order. With replies that later requests overtake, it fails at seed 242.
- The commit before an unlock passed 20,000 seeds: the next reader recalls the data file, which commits
  it anyway. It shows only if the writer and the server both fail between the handoff and that read.
  With that fault aimed at handoffs, it fails at seed 6,312.

Ten passed 8,000 to 20,000 seeds, and are marked `undetected`.

| Mutations | Likely reason; not confirmed |
|---|---|
| `server_durable_change_before_grant`, `cache_lost_change_lists_everything`, `server_reader_recalls_reclaimed_writer`, `server_call_waits_for_predecessor`, `server_callbacks_change_session`, `cache_own_change_in_flight` | Another safeguard covers nearly the same case. |
| `client_commit_before_close`, `range_unlock_before_return` | Too rare. The Spin model fails without the second. |
| `client_owner_call_order`, `group_keeps_in_sync_copy` | They were detected before, at seeds 14,463 and 2,034. The wider workload makes each kind of schedule rarer. This is a loss. |

`client_resends_only_newest_bytes` was deleted: a stable reply now confirms all earlier writes, so the
mutated code is equivalent.
