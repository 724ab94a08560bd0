# The promise check of release 0.5.0

Each run used the unchanged programs as separate processes on one machine, in network namespaces, with the stores on a tmpfs.
The first pass was at 12ba6d03, with a load average of 50 to 390. The second was at 88bd13df, after the last fix, with the same
seeds and a load average of 40 to 160. Neither found a fault of the product. Two runs of the first pass [failed](#failures).

## Runs

| Check | What it records | Faults |
|---|---|---|
| Records | `tests/promises/check_promises.py`: locks, reads and writes of the library and two mounts, with a lease of 5 s | All of its kills, pauses, partitions, emptied disks and switchovers |
| Changes | Appends, sizes, unlocked reads, directories, renames, exclusive creations, and counters whose lock is in another file, and in a cluster in another group | The same. Also `admin revoke`, alone and before a crash, and a kill of all members after their disk writes have stalled for 0.15 s; in the first pass, those only on one server |
| Handoffs | Results against a local file: unaligned ranges, sizes, holes, listings, hundreds of held locks, killed witnesses | Five schedules of 60 s with stalled logs, kills, pauses and partitions; four on a group |
| Load | The history of `rangefs-load`, on one server | SIGKILL in the close, and recalls that race their grants |

The scripts of Changes and Handoffs are not in the tree. As a control, Changes ran with `roll_back_disk`, which violates the
assumption of durability. It then reported lost appends, updates, names and creations, and undone reads and sizes.

| Check | Topology | Seed | First pass | Second pass | Its calls |
|---|---|---|---|---|---|
| Records, 32 workers | One server | 5101 | Passed | Passed | 705,157 |
| Records, 32 workers | Group | 5102 | Passed | Passed | 1,789,835 |
| Records, `--worker-count 16` | Cluster | 5103 | **Failed** | Passed | 2,178,582 |
| Records, with a lease of 90 s, `crash_server` and `stop_clients_past_lease` | One server | 5107 | Passed | Passed | 112,549 |
| Changes | One server | 5104 | Passed | Passed | 96,985 |
| Changes | Group | 5105 | Passed | Passed | 292,392 |
| Changes | Cluster | 5106 | **Failed** | Passed | 573,553 |
| Handoffs | Group, one server | 5111 to 5115 | Passed | Passed | |

| Load at 88bd13df, on four cores | Holds | Events | History |
|---|---|---|---|
| `restart.toml`, at full size with `files.data_kib=256` | 2,920,875 | 153,105 locks reclaimed in 3.6 s, 19,061 recalls | Clean |
| The same at a quarter | 2,154,226 | 38,242 locks reclaimed in 1.8 s | Clean |
| `close.toml`, likewise at a quarter | 3,205,102 | 5,000 recalls | Clean |
| `grant-recall-race.toml`, at a tenth | 82,770 | 108 recalls before their grant | Clean |
| `range-recall-race.toml`, at a tenth | 558,488 | 634 such recalls of ranges | Clean |

Four cores are too few for these loads, so their waits are no figures of the product.

## Promises

The verdicts are those of the second pass. Records and Changes cover one server, a group and a cluster.

| Promise | Check | Verdict |
|---|---|---|
| **1. [Exclusion](../../docs/guarantees.md#1-exclusion)** | | |
| No conflicting locks, whether a client or the server granted them | Records: 1,004,331 locks, 247,458 under a delegation. Handoffs, Load | Held |
| Nor with a program on the server's host | Load, and Handoffs on one server | Held; not checked in a group or cluster |
| The next holder reads the previous one's writes and size | Records: 1,901,400 reads. Changes, Handoffs | Held |
| A recall that precedes its grant causes no overlap | Load | Held |
| No grant or cached read past the lease | Records: 4,017 calls served during partitions, none past the lease | Held; the deadline at 90% was not checked |
| **2. [Retention and fencing](../../docs/guarantees.md#2-retention-and-fencing)** | | |
| A lock stays through short silence, and through any outage of the server | Records, Changes: each error needs a cause | Held |
| After revocation the old state is refused | Records: 95 revoked locks with a successor, 54 accesses under them | Held |
| A loss fences the client's other open files | Records: 129 calls | Held, within [gap 10.1](../../docs/known-faults.md#gaps-in-the-checks) |
| No write lands after its lock has passed on, also in another file or group | Changes: one chain of versions for each counter | Held |
| The same after `admin revoke`, also across a crash | Changes | Held; `--pid` was not checked |
| The same for a killed program or mount | Records, Changes | Held; the early release by proof of death was not timed |
| A silent client keeps its state for two weeks without a conflict | | Not checked |
| A change of permissions affects no open file or lock | | Not checked |
| **3. [Bounded wait](../../docs/guarantees.md#3-bounded-wait-for-a-recall)** | | |
| A conflicting request waits at most one lease, and is never granted early | Records: 1,678 waits of over 2.5 s, and 14 with the lease of 90 s | Held, with a tolerance of 2.5 s |
| A refusal has a conflict or a grace period as its cause | Records: 29,569 refusals | Held |
| Requests for other files do not wait | Records | Held in a server's faults. The checker excuses any wait of up to a lease while a client is silent |
| Deadlocks are reported; waiters are served in order | | Not checked |
| **4. [Durability](../../docs/guarantees.md#4-durability)** | | |
| A stable write survives a crash, and in a group the loss of a disk | Records: 613,699 writes. Changes, Handoffs | Held |
| So do sizes, creations, renames and removals | Changes | Held |
| They survive a power loss | Changes and Handoffs lose the writes that had not reached the kernel | Not checked for a write that was not synced |
| An unstable write is sent again, and committed before its lock passes on | Records, Handoffs | Held |
| No read or size shows what a crash can undo | Changes, Handoffs | Held |
| A change runs once and reports its true result | Changes: 78,572 appends, 15,968 exclusive creations that raced | Held |
| **5. [Reclaim](../../docs/guarantees.md#5-reclaim)** | | |
| Clients reclaim after a restart or failover, also a second one in grace | Records, Handoffs | Held |
| Conflicting requests get retry-later until then | Records: 94 such refusals, and no overlap | Held |
| A client that missed a grace period reclaims no revoked lock | Records, Changes | Held |
| 150,000 locks are reclaimed within 90 s | Load | Held on one server; not checked in a group |
| **[Groups](../../docs/replication.md#behavior-under-failure) and [clusters](../../docs/cluster.md#failures)** | | |
| Writes resume after the loss of one member, and continue without etcd | Records: within 3.5 s | Held |
| A member with an empty disk catches up before it counts | Records, Changes, Handoffs | Held |
| So does one with an older image | | Not checked |
| One group's outage stalls no other before the lease deadline | Records | Held |
| **Other pages** | | |
| The kernel client, shared mappings, TLS, ACLs, quotas, snapshots, backups, upgrades, full or damaged disks, clock drift | | Not checked here; see [the other checks](checks-of-release-0-5-0.md) and `tests/faults` |

## Failures

**Records on a cluster: 11 violations of exclusion and 68 of retention.** All concern three clients in one `partition_clients_briefly`.
That fault lasts 1.5 s, so the checker allows no revocation. But at a load average of about 365, its `ip` commands took 1.3 s to cut the host off and
1.5 s to connect it again. With up to 1 s until TCP retransmitted, the clients were silent for the lease of 5 s. The server revoked them, and refused their
late writes. With `may_revoke` set for that fault, the same record has no violation. The harness is unchanged: it still decides
`may_revoke` by the intended duration, and so needs a machine that is not overloaded.

**Changes on a cluster: three writes failed with `EIO`, although their clients had no fault.** A holder whose replies were dropped had renewed its lease
without returning its delegation. The first waiter got `EIO` after one lease, as promised. For at most 0.4 s after that, later writers got `EIO`
at once, because the recall was already overdue. The new checker had allowed that error only after a call's own wait of one lease. It now
requires such a wait of any call of that kind on that file, during the holder's fault, and the same record passes.
