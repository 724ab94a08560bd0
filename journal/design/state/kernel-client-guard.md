# One guard for the Linux kernel client

**Problem.** Four faults had one cause: Linux sends a change after the lock that guarded it has ended (2.2, 9.23, 9.24, 14.2).
Each earlier fix guessed from the bytes whether a write was late. That missed a next holder on the same host, a guard in another
file and a truncating OPEN, and it refused correct writes for minutes (9.19).

`KernelClientGuard` now orders the lock behind the change where it can, and refuses the change only where it cannot.

## What Linux 6.12 does

| Source | Behavior |
|---|---|
| `do_unlk` | Waits only for the locked file's I/O, and not at all for a killed program. |
| `nfs4_write_done_cb` | Retries after DELAY or GRACE. Its `exception` is a new one each time, so the pause stays 100 ms. The retry has a new xid and slot. |
| `nfs_async_rename` | Also outlives its program. The other changes are synchronous, and end with it. |
| `nfs41_sequence_process` | After a restart, a request that had a slot fails on the old session first. |
| `nfs4_setup_sequence` | Requests without a slot wait in one queue, in order. Only the state manager bypasses it. |
| `nfs4_init_boot_verifier` | The verifier changes at a reboot, not at a remount. It is all ones while Linux purges its state. |

## Decisions

**An unlock waits for earlier changes.** A change is pending while it executes and until its retry. The LOCKU is parked or gets
DELAY. It waits only for changes from before its first attempt, so a busy host cannot starve it. After 20 s without the retry, the
unlock proceeds and the retry fails.

- Never answering a WRITE with DELAY would make the count exact, but 64 parked writes would take all of a host's slots.
- An identical write can be taken for the retry. Parked together, the two are counted separately. Otherwise the real retry is at
  most 100 ms away, so a change stays pending for 300 ms after each DELAY.

**In a cluster, a delayed write also fails if its bytes have changed.** The guard can be in another group, whose LOCKU knows nothing
of the write. The first version missed that, and `cluster/killed_kernel_write_passes_unlock_in_another_group` showed the overwrite.
Asking every group at each LOCKU would be exact, but groups have no channel other than etcd, and one group's outage would stop all
unlocks. A program that still holds its guard is never refused, since nobody else changes those bytes. For the same reason, every
kernel client of a cluster gets the grace and the window below, not only a group's own lock users.

**After a restart, new locks wait for the resends.** The server decodes each WRITE and RENAME that fails with BADSESSION, and gives
it to the host that completes its reclaims under the same address and machine name. The connection would not do, because of
`nconnect`. The client's files then stay in grace until those changes have ended, and for at least 300 ms.

- An ordinary grace reference would deadlock two such hosts on one file: each one's write would wait for the other's. So this
  reference blocks only locks and delegations.

**The resend window stays, for writes that never had a slot.** It now ends on evidence: `sa_highest_slotid` of 0 shows an empty
queue. Three such requests and 2 s are required, because the first ones can be the state manager's. The client's first LOCK gets
GRACE once, since its retry queues behind every old request. In the raw case of 9.19 the write is accepted after 2 s; with 0.4.0 it
still failed after 20 s.

**A lost lock fences the whole host.** The journal had called 9.24 impossible, because "the server could only refuse all of that
host's renames". That is the fix. The fence belongs to the owner and verifier, so a reboot ends it and a new certificate does not.
DESTROY_CLIENTID at the group that owns it ends it too. One at another group does not, because Linux unmounts idle referrals by itself.

- Fencing at the refused reclaim, and publishing afterwards, was the first plan. It is too late in a cluster: a host that is cut off
  only from the lock's group never reclaims, and keeps writing to the others. So the expiry sets the fence, and the lock passes on
  only when all groups have stored it. Fence leases would have kept revocation available, but would stop all kernel clients' changes
  while etcd is down.
- The fences have their own etcd key. In the volume map, a member of 0.4.0 would drop them at its next write.

## Cost

- A host's unlocks wait for its own slowest change, up to a lease behind a stopped client.
- After a restart, new locks on a lock user's files wait 300 ms longer, and its own first lock 100 ms.
- A host that has lost a lock must remount. In a cluster that lock passes on two or three polls of etcd later, and not at all while
  etcd or a group is down. Each primary reads one more key four times a second.
- Each kernel change takes the client's mutex twice more, and a WRITE is hashed. Other clients test one flag. Neither was measured.

## Tests

`kernel_client_guard_test.cpp` has each rule, with an injected clock. With Linux 6.12, `KilledWriterTest` and
`RevokedClientChangesNothingUntilItRemounts` fail against 0.4.0. `cluster/kernel_client_changes_another_group` and
`LostLockFencesTheClientInAnotherGroup` cover the groups.

Later findings: a restart needs [stored changes](../../bugs/state/restart-forgot-pending-kernel-changes.md), and Linux's queues are
[in order only within a process](../../bugs/state/kernel-unlock-overtook-queued-writes.md).

## What remains

- A write can still be inside the client when its LOCKU arrives: a buffered one (9.22), or one on another connection with `nconnect`.
- A LOCKU waits only for changes in its own replica group. In another one, a killed program's delayed RENAME can still land, and so
  can its write, before the next holder's.
- A correct unlocked write in the resend window is the same request as a late one, and fails (9.19).

[Drains](kernel-client-drain.md) later closed the second of these, and replaced the 0.3 s after a restart.
