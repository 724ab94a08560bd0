# Review of the checks that were narrowed before 0.3.0 (10.1 to 10.3)

**Found by.** A reading of the test history between 0.2.0 and 0.3.0. The reviewer wrote none of these changes.

## Verdicts

The four verdicts in bold name a fault that the change hid. Unless a row gives a result, its verdict comes from reading.

| Commit | Change | Verdict | Now |
|---|---|---|---|
| 0290703 | The test of an old disk image repeats its set-up until quorum commit is off. | **Hid 7.12:** two of three members could not serve. | Quorum commit is gone, and the test is restored. |
| 7178ab7, 6f4510b | The promise checker accepts `EIO` on a file that was opened just after its client resumed. | **Hides 1.14.** It excuses only a file that got no lock and wrote nothing. | The exception stayed until [the fence was defined by the report](../client/needless-fencing.md). |
| b5ea5a7 | The differential test refreshes open directories after a change of mode. | **Hides a part of 4.14.** | The new open case `mount/removed-directory-keeps-old-mode`. The refresh stays, for the same reason. |
| 1f8fdb2 | A test of slow primaries counts changes of primary, not epochs. | **Hid a needless election.** The earlier check still fails with a slow disk: the third handover elects a member that is replaced 5 ms later, before it serves. That outage is 25 ms of virtual time, and the other two are 24 and 26 ms. | The test allows no such election. Its [cause](needless-election-in-the-group-model.md) was in the model. |
| 385245c | The kills after each step of a handoff use too many locks for a callback reply. | Lost the coverage of the usual handoff. | `InterruptedHandoffReplyTest` kills the server with and without the reply. It found no fault. |
| 1217ce8 | One in-sync replica may lack a commit during quorum commit. | That was 7.5 by design. | The simulator is strict again. `SimulatedGroup` excuses only a state that 0.3.0 left. |
| 1217ce8 | A slow primary may cause one further change of state. | Needed only for quorum commit. | Restored. |
| 1217ce8 | A paused standby need not cause "commits waited". | Sound: the assertion moved to `AWriteWaitsForASecondCopy`. | Kept. |
| 1217ce8 | A lagging standby's backup is repeated until it succeeds. | Sound: a refusal is correct, and the first success is checked. | Kept. |
| 5d7017b | The simulator accepts `EROFS` for an XID that first came on a read-only connection. | Sound: a retransmission must get the cached reply. The time of that arrival, not of the reply, must fall within the call. | Kept. |
| 7178ab7 | The simulator ignores a grant to a killed process. | Sound: the check concerns calls that have returned, and a server cannot know of a death before the connection closes. | Kept. `core/dead_waiter_revokes_holder` checks a dead waiter. |
| 8171f66 | The wait bound starts again at a reply to a process that has exited. | It excuses at most one park timeout and the tolerance, which is a part of the open 2.17. To grant earlier would be unsafe, since that reply renews the lease. | Kept. |
| f8d2393 | No creation in a removed, unwritable directory. | Sound: POSIX allows either error. | Kept. |
| 16d88f1 | No minimum size follows from a read of the reader's own unacknowledged write. | Sound: a power loss may undo that write. It also suspends the earlier minimum until the next read or write, which is more than necessary. | Kept. |
| 387cf1a | Three regression seeds became two direct tests. | Sound: a seed's schedule changes with the code. | Kept. |
| 387cf1a | A slow holder's callback replies are not overtaken. | Sound for liveness: one connection keeps its order. Other holders' replies are still overtaken. | Kept. |
| 6bcfa57 | No snapshots are copied to a member of the earlier version. | Sound: such a member may not rejoin an upgraded group. | docs/storage.md no longer says that both versions replicate to each other. |

## Five safeguards that no seed detects

Each entry of `mutations.toml` now names a test, which was seen to fail without the safeguard. Three of the tests
existed already; the mutation check had run only the simulator.

| Safeguard | Test |
|---|---|
| `group_keeps_in_sync_copy` | New: `GroupMemberTest.ANewPrimaryOverwritesNoInSyncCopyBeforeItsFirstCommit` |
| `cache_own_change_in_flight` | New: `FileCacheTest.ServesNeitherAChangingRangeNorTheEndOfTheFile` |
| `client_owner_call_order` | `CoreTest.AnUnlockThatAwaitsACommitNeverReleasesALaterLock` |
| `cache_lost_change_lists_everything` | `BlockStoreTest.AChangeAttributeThatACrashUndidCoversTheWholeFile` |
| `server_callbacks_change_session` | `CallbackDeliveryTest.RecallMovesToAnotherSessionWhenItsConnectionBreaks` |

## Unexplained stalls

Do the three hangs that are now fixed explain them? These are a write after a watching mount's revocation (2.5), the mount's
read of its caller's memory (4.1), and a lock behind two waiters of its client (4.2). This is reasoning from the
journal's descriptions. No stall was reproduced, so 10.3 stays open.

| Stall | Verdict |
|---|---|
| Three locks of 2.5 to 2.9 s, in the cluster's promise check with seed 105 | Probably the disk: each waited for 7 to 15 holders, while a stable write took 100 to 150 ms. 4.2 could have added to it. |
| `StressTest.LosesNoUpdate...` | No mount, so neither 2.5 nor 4.1. Three threads share a client, so 4.2 is not excluded. |
| `ServesMoreWaitersThanTheSessionHasSlots` | Probably none. It reaches the code of 4.2, but that hang needs a holder that waits, and this one unlocks. |
| `ListsAndSeeksInALargeDirectory` | None: it takes no lock, and neither maps nor writes data. Its 3,000 serial durable changes depend on the disk. |
| LTP `fcntl14` | Unknown. Its processes share one client, so 4.2 is not excluded. |
| The read-backs after a power loss | Unknown. `check` took 55 s to read the first of those stores, so 60 s may have been too short. |
| 7.6 s, 3.3 s and 1.7 s without progress, and the clerks' p99 | Neither 2.5 nor 4.1, which do not end. [failover-stalls.md](../../design/replication/failover-stalls.md) has the likely causes of the first two. |
| Closes that never ran their load, the benchmark's abort, and the mount's exit | None: those hangs need a workload, and end no process. |
