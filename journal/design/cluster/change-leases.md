# A mount's lock in one group, and its files in the others

## Problem

The kernel uses its copies of a file's size and mapped pages without a request, and a lock in one group can guard a file in any other.
So before a mount reported a server lock, it asked every other group with a shared open file for its changes. That cost a request to
each of them (12.12), and the lock waited for one that was down, with other clients behind it (8.12).

A mount cannot tell a group that is down from one that serves others behind a partition. If that group, the mount and the lock's group
cannot all be reached, either the change or the lock must wait. The aim is to make it the change, which is rarer, and only after two faults.

## Options

| Option | Verdict |
|---|---|
| A short lease, renewed by any reply | An idle mount must renew it, or ask at its next lock. It ends 1 s into an outage, so it fixes neither fault. |
| A lease as long as the client's, and nothing else | A stopped mount would block the appends to its open files for 90 s. |
| The writer carries the notice to the lock's group | No wait at all. But kernel clients cannot, and a third client that reads the change and then unlocks would have to carry it too: a vector clock. |
| Give the kernel a huge size while a group is silent, so that it must ask | Reads would be right. The file position after an append would not. |
| The changing group writes the notice to etcd, and waits out a lease under which the others have read etcd | No change would wait for a group. But with etcd and one group down, no group has that lease, and locks wait again. The promise check has that fault. |
| Make the change, and delay its reply until the mount or all other groups know | The first plan. After a failover, FIND_CALL reports the change as done without that wait. Delaying FIND_CALL would delay the writer's reclaim, and could cost it its locks. It also needs a callback for each append to a write-only open. |
| **Recall a lease before the change** | Chosen. It has the safety argument of a delegation, and a change that was made never has anything left to wait for. |

## Decisions

- **Both flags are positive and in every reply.** A reply without "you have the lease" or "I have no notice for you" ends the leases. So a server of
  0.4.0, or of another kind, needs no special case, and a lost callback needs no repair.
- **Nothing is stored.** A mount gives up all its leases at each new client ID, so the lock's group may forget its notices. A restarted group assumes that each
  recorded mount has the lease. The price is one list in each group after any failover, and the wait for a group that is down at that moment.
- **A notice names no group.** The mount then lists all of them. Notices need a silent mount, so they are rare.
- **Notices go through etcd**, in the table of the fences, which already has the lease check against a replaced primary.
- **A new client ID has the lease.** It has cached nothing, and an outage just after an open then finds the lease in place.
- **No lease for 250 ms after a change.** Otherwise each append would pay for a recall, and a mount's list could overtake a woken writer for ever.
  The cost is that locks ask a group while it keeps resizing the mount's files, as they must to learn the sizes.
- **A lock that must wait after all is given back**, and requested again afterwards, so that other clients do not wait for the outage behind it. That happens 2 s after the
  group is found unreachable: a failover then costs no lock its position in the queue.
- **An administrator's revocation needs nothing.** It only fences the client, whose holders stay until its lease expires.

`spec/change_leases.pml` has 1.1 million states, and a counterexample without each of nine safeguards. The least obvious is that a list may grant the lease
only if everything is acknowledged: a recall that ended by expiry could otherwise be followed by a grant, without one reply that lacks the flag.

## Result

`scripts/measure-isolation --groups 8`, one run of each version, from the TCP counters of the client's sockets. Each cell has requests, and then packets.

| | 0.4.0 | Now | Now, with 2 groups |
|---|---|---|---|
| A mount's server lock and unlock | 9.00; 9.02 | 2.00; 2.00 | 2.00; 2.00 |
| An idle mount, for each group and second | 1.40; 2.80 | 0.20; 0.60 | 0.20; 0.50 |
| An idle library client, likewise | 1.40; 2.80 | 0.20; 0.45 | 0.20; 0.60 |

The idle rows are the gain of the standby connections, which had already ended the probes. What remains is one lease renewal in 5 s.

**32 groups were not measured.** Their 96 members never became ready on three cores of a host with a load average of 200: etcd timed out. Whether 0.4.0 would have
started there was not tried. Every member now writes its addresses to one key at its start, which adds to that load. Only `GrantAsksNoGroupWhoseChangeLeaseTheMountHas`
covers 32 groups, over fakes.

`check_promises.py cluster --seed 9103`, the run that had 206 late locks, passes with 4.6 million calls and 106 faults. An earlier run, with only the change leases, had two
late library locks while a model check shared its three cores, and one `EIO` of a library lock, one lease into a partition of other clients. Its record was lost, so
neither is explained.

## Wrong guesses

- The option was first offered only by a group that had peers. A mount that starts before the first `add-volume` would never have got it.
- The renewal timer was first the mount's. Its timers count as pending calls, so one busy log file would have turned deadlock detection off.
- The table of recalls held weak references, and so does the timer of a parked request. The write was freed, and never answered.

## Changed tests

`signal_ends_lock_in_revalidation` and `mount_reports_revoked_grant` needed a lock that waits for another group, and an outage no longer causes one.
Each now cuts the mount off and appends to its file first. Their checks are unchanged.

The mount gives such a lock back after 3 s, so a slow host could miss it. Each script then repeats its set-up.

`mount_reports_revoked_grant` also failed in about half of its runs on a busy host, with a call that waited. My first guess was the state of a repeated set-up, but a new mount changed nothing.
The mount has begun to give the grant back by then, so it can also request the lock again after the revocation. Both results are right, and the script
accepts the wait only if the server lists it and the call succeeds after the unlock.
The release also hid the check that the script was written for: without `confirm_grant`, three of three runs passed. With `--paused`, two of three fail.

The wait for a group that is down at another group's failover stays an open fault (8.12): stored notices could remove it.
