# Independent check of the promises

## Problem

The simulator's oracle and the history checker were written alongside the product, and take the
lease deadline from it. `tests/promises` was written from the documents by a model that had written
none of the product. It uses only the Python package, `fcntl`, `flock` and the `rangefs` command.

## Promises and their checks

| Promise | Page | Check of the record |
|---|---|---|
| No conflicting locks overlap: library, POSIX, OFD and `flock`; shared and exclusive | guarantees 1, mount | `exclusion` |
| The next holder reads the previous holder's writes, also unstable ones | guarantees 1 | `read` |
| A lock stays until release or a full lease of silence; server outages do not count | guarantees 2 | `exclusion`, `retention` |
| After revocation every access with the old state fails; opening again works | guarantees 2, mount | `fencing`, `retention` |
| A call's wait for all its recalls ends within about one lease, and a silent holder's waiter continues | guarantees 3 | `wait`, `retention` |
| A try-lock is refused only for a conflict or during grace | client-api, mount | `refusal` |
| A stable write survives crashes and the loss of one disk | guarantees 4, storage, replication | `durability` |
| An unstable write is lost only if both its client and its server fail | guarantees 4, client-api | `durability` |
| Locks are reclaimed, also after a kill during a handoff or grace; a client that missed grace is refused | guarantees 5 | `exclusion`, `retention`, `fencing` |
| A killed mount's locks stay for a lease, and it can be started again | mount | `exclusion`, `wait` |
| A standby takes over; the group serves without etcd or one standby; an empty member catches up | replication | `availability`, `durability` |
| A write that a slow standby lacks survives the loss of the primary's disk, or a crash of all members | replication | `durability` |
| A fault in one group affects only its volumes, and lookups if it is the root | cluster | `availability`, `wait` |

Each write stores the version that it read plus one, and its own ID. Every durable write must be an
ancestor of the value that a new client reads after a last crash. A revocation is legal only one
lease after the stopped client *sent* its last acknowledged write. Time limits have a tolerance of
2.5 s, with a lease of 5 s.

Not covered here: power loss, old disk images, disk errors, file size changes, the order of a write and
the end of its lock in another file, administrative revocation, backups, TLS and the kernel client.
Other tests and the simulator have those.

## Can the checker fail?

- `--faults roll_back_disk` restarts a server on a 2 s old copy of its directory. The checker reported
  1,110 lost writes, 1,174 wrong reads and 28 lost-lock errors.
- `--test-checker` corrupts a correct record in nine ways, at least one for each check. One is a
  grant 10 ms before the deadline. All nine are detected.

## Findings

No run had an overlap, a lost write, a stale read or an access under a revoked lock. Two defects made
a waiter fail with `EIO` although its holder was silent. The simulator had missed both, because its
oracle accepted every `NFS4ERR_IO`.

| Defect | Seen as | Fix |
|---|---|---|
| A holder that stopped just after a recall began counted as renewing. | One `open` failed after 5.004 s. | Contact within 1% of a lease after the recall does not count. |
| The reply to a dead holder's parked request counted as a renewal. | After `kill -9` of a mount, opens of its files failed for 1 s; 40 and 53 errors in two runs. | Only an arriving message counts (ee2bdd3). Mutation `server_overdue_needs_a_message`. |

The price is that the wait for a silent holder can be 92 s, not 90 s. Not extending the lease of a
client whose connection had closed would have saved 1 s. It was withdrawn (dd594d4), because it
violated the oracle's rule that a full lease follows each reply.

Other failed runs:

- **Two errors of this checker.** It did not let a restarted mount wait for its predecessor's lease.
  It also attributed a lock loss to the first of two faults, and so rejected correct refusals. That
  correction made it stricter too: a fault no longer excuses an open that wrote successfully after it.
- **One stall of 3.3 to 3.6 s** failed a group run and a cluster run. They shared only the machine, and
  writes resumed in both at the same moment, while a third run was initializing its data directory on
  the same file system. The disk is the likely cause; that is not proven. The limits were kept, and
  runs now print the stalls of an unrelated `fdatasync`.
- **One run was aborted** because its stopped processes got SIGHUP when the shell that had started it
  exited. Use `setsid` for a run in the background.

## Review of changed tests

| Change | Verdict | Now |
|---|---|---|
| An empty `commit` may succeed after a revocation | Too lenient: any `commit` could. A client that reported success for lost writes passed 5,000 seeds. | The exception ends when the client knows of the loss. Mutation `client_commit_reports_loss` fails at seed 670. |
| 66a6d7b, an unstable write that began past the deadline | As strict: the write is now tracked instead of ignored. | Unchanged. |
| 6023be0, renewals count only on the latest connection | Slightly lenient: it also ignored a live process's earlier connection. | Only earlier processes are ignored. |
| 4311bde no longer required a wait for a silent holder | Weaker. The event occurs in the first 200 seeds. | Required again. |
| caec155 removed the assertion on the serving node | Weaker. | Asserts the epoch, the serving node and the in-sync set (5010ed8). |
| caec155 removed an exception from the random disk losses | Stricter. | Unchanged. |

No check in `tests/failures` or `tools/history` was relaxed. All 41 mutations are detected at 6e31da8.

## Check of the first release, at 2a216e1

`check_promises.py TOPOLOGY --seed 11`, all three at once on a shared 32-core machine.

| Topology | Calls | Granted locks | Checked writes | Checked reads | Revoked locks | Result |
|---|---|---|---|---|---|---|
| `single` | 409,725 | 80,408 | 79,297 | 139,711 | 21 | Passed |
| `group` | 758,004 | 148,325 | 146,848 | 258,191 | 15 | Passed |
| `cluster` | 1,340,034 | 259,867 | 265,556 | 465,047 | 48 | Two reports, below |

In the cluster, a killed or stopped primary paused its volume for 1.0 to 1.4 s, and the other volumes
for at most 0.1 s. The simulator passed 20,000 schedules with one server and 5,000 with a group. The
only later change to the product, the mount's handling of SIGHUP, passed a run of `single` with five
faults at ebc334b.

Both reports were documented behavior that the checker did not model:

- An `open` got `EIO` after 5.000 s. The holder had been stopped for 5.003 s, and resumed and renewed
  8 ms before the recall became overdue. It kept its locks. The checker now accepts that error if a
  holder resumed in the last 0.1 s.
- `/volume0` had no stable write for 2.6 s during a crash in the group of `/volume1`. That fault also
  stops clients, and 21 workers waited for a lock on one shared file until the stopped clients' leases
  expired. Unstable writes on `/volume0` continued. Such a fault now allows the other volumes one lease.

The same record passes the corrected checker; the run was not repeated. The corrections to this
checker were made by its author. Another model reviewed these last two, and not the earlier two. The
first is narrow in time, but does not check that the resumed client held the file in question. The
second weakens the isolation check only for faults that also stop clients; the loss of a primary alone
keeps the limit of 2.5 s.

## Review of the changes since the first release

A model that had written none of them read every change to the product from 7404ba6 to 59ca187. Each
defect has a test that failed before its fix.

| Defect | Fix |
|---|---|
| The stale page guard dropped deliberate bytes in three cases, and missed a neighbor's truncating OPEN. See [kernel-client.md](../state/kernel-client.md). | 2180733 |
| Shared mappings lost stores on Linux 6.12. See [mount-mmap.md](../mount/mount-mmap.md). | 79cce59 |

The check below would have found neither: it has no kernel client and maps no file. The reading found no
defect in checkpoints, write throttling, server-wide grace, reply pacing or the listing cache.

These were found by reading, were not reproduced, and are not fixed:

- Past `max_guarded_extents`, pages with a lock of the former holder still get extents. If it locks a
  whole file and another client writes there without a lock, only the file's size bounds them.
- One thread invalidates the mapped pages of all files of a mount. While it waits for one volume, locks on
  the mount's other mapped files wait too.

| Changed test or check | Verdict |
|---|---|
| The two unit tests of the first stale page guard became protocol tests | Broader, but they no longer asserted that the holder's locked bytes are stored. 2180733 asserts that again. |
| `DirtyPageTest` gained two restart points | Stricter. |
| The cluster and referral tests share a fixture; a mutation names a moved file | The same assertions. |
| The storage benchmark accepts a refused write after its end time | The same check during the run. |
| 486826a disables the new idle timeout in the earlier write priority tests | The same assertions; a new test covers the timeout. |
| 6018e10 repeats a test's setup until etcd lists three members as in sync | Not weaker: it checks a precondition, and the assertions are unchanged. |
| The checker lets a restarted mount wait for its predecessor's lease | Right: a killed mount's locks stay for a lease. Judged from the present rule, since the earlier one was never committed. |
| The checker attributes a lock loss to the last possible fault (9d7eab6) | Right: any of them can be the cause, and a later successful write rules a fault out. |

## Check at 59ca187

One run each, one after the other, on a shared 32-core machine, with the checker unchanged. The last row
added `--server-wide-grace` through a wrapper script in `--build-directory`.

| Topology | Seed | Calls | Granted locks | Checked writes | Checked reads | Revoked locks | Result |
|---|---|---|---|---|---|---|---|
| `single` | 31 | 363,106 | 71,407 | 69,740 | 123,943 | 23 | Passed |
| `group` | 31 | 785,019 | 153,582 | 152,674 | 267,948 | 18 | Passed |
| `cluster` | 31 | 1,492,027 | 289,675 | 296,693 | 519,444 | 56 | Passed |
| `single`, server-wide grace | 32 | 379,643 | 74,466 | 73,898 | 129,784 | 24 | Passed |

An earlier run with server-wide grace, at 79cce59 with seed 21, passed too (315,704 calls). The simulator
passed 20,000 schedules with one server and 5,000 with a group at 59ca187.

## Check at c5337e2

One run each with seed 43, by a model that wrote none of the code, with the checker unchanged.

| Topology | Calls | Granted locks | Checked writes | Checked reads | Revoked locks | Result |
|---|---|---|---|---|---|---|
| `single` | 407,728 | 79,942 | 78,284 | 139,835 | 18 | Passed |
| `group` | 545,560 | 108,238 | 105,396 | 182,518 | 16 | Passed |
| `cluster` | 1,366,075 | 264,877 | 270,939 | 474,174 | 57 | Passed |

## Partitions and range delegations

The launcher of `local-group` puts all members on loopback, where nothing tells one member's outgoing
connections from another's. So the check now starts each server and etcd in its own network namespace,
and two client hosts too. A wrong permanent neighbor entry drops one direction of one pair silently,
with no firewall. A route of type blackhole would have reported errors to the sender.

At first only 2 calls of a run were served during a partition, because every worker soon blocked in a
write. Each library client now also has a thread that only reads, which raised that to 1,765 in a
shorter run. A new check fails any lock or read that succeeds a lease after its client was cut off.

One server and a group passed. The cluster did not: 192 errors and 118 late calls, all on healthy
volumes while another group was down for 4 to 8 s.

- **Cause.** A lock can guard a file in another group, so each release first committed the client's
  unstable writes in every group. One dead group stalled unlocks and returns everywhere, and after a
  lease their waiters failed with `EIO`. The simulator had not noticed, because it excuses every wait
  while any server has a fault.
- **Fix.** A write is stable while the client has a file open in another group, and a release commits
  only its own group. With a group down for 4.2 s, the longest time without a write on the others is
  0.03 s. The cost is a sync for each write of such a client; I did not measure it.
- **What remains.** If a group is down for longer than the lease deadline, a client with locks there
  stops writing everywhere, since those locks may guard the writes: 2.6 s of a 7.1 s outage with a 5 s
  lease. The checker accepts that part only.

A later cluster run, of 827,526 locks, had one overlap of 2 ms. A client resumed after
a lease, got a lock in a healthy group, and then learned that it had lost a lock in another. Fencing
closed all its files, and so released the new lock while the program still counted on it. Its write
failed and no data was wrong. The simulator misses this because its applications learn of a loss at
once. Either the reported deadline must be the earliest over all groups, or the close must wait for it.
Waiting would keep valid locks from others for most of a lease, so `get_lease_deadline` now returns the earliest.
A lock that is granted past that deadline is useless, so new locks now wait as writes do. The first version kept one
value for the client, which a renewal raised only after the grants that it released: 113 of 8,000 schedules failed.

The same run had three `EIO` errors that the checker wrongly rejected: a holder whose replies are dropped
is still heard, so its waiters get the documented error after one lease.

At bddc7e9, one run of each topology with all faults passed (`--seed 3`).

At 6a36f40 one server and a group passed, and the cluster had 87 late calls and nothing else. Locks through
a mount on healthy volumes waited from the start of another group's outage. The likely cause is that a lock
now refreshes the size of the process's other open files, also of those in the group that is down.

## After the last client fix

At 7c9bf88 the full check passed for one server (1.04 million calls, 84 faults) and for a group (2.20
million, 100). The cluster (4.13 million, 104) reported two violations: opens that failed with
ENOTCONN 9 and 12 ms after their mount was killed. The harness had recorded the new mount as ready
4.4 ms after the kill. Its test was `ismount`, which a dead mount can satisfy from cached attributes.
It now also requires `statvfs`. The full cluster check then passed (4.11 million calls, 104 faults).

## Restoring the checker's strictness

Two allowances that came with the partitions were tied to the time of a fault, and not to a cause.

| Allowance | It accepted | Now it requires |
|---|---|---|
| An overdue recall | Any client's `EIO` late in another client's fault, even on a 1 ms write | An open or a lock, of a file that the silent client had open, for which some request has waited a whole lease |
| A stall across groups | Any wait until the end of any long fault in a cluster | A measured outage longer than the lease deadline, and a lock of the caller in that group; or a blocking lock that conflicts with such a client's lock, directly or through the queue |

Three new corruptions cover them. Every worker had locks in every group, so the second rule would have had no
caller to protect: a cluster now has one more worker for each volume, which uses only that one.

The first cluster run ended early on a product defect: a mount could not be started again just after it was
killed, because `stat` of the dead mount was answered from the kernel's cache. That is the same cause as the
harness error above, which I should then have looked for in the product. With that fixed, the run passed: 3.74
million calls, 104 faults, 1,076 long waits, and no `EIO` needed the first allowance.

## Review of 0.3.0

A model that wrote none of the code read the changes since 1838a70 to the tests and to the product, except
`src/admin` and most of `src/transfer`.

### New promises

| Promise | Promise check | Otherwise |
|---|---|---|
| A file changes hands in the reply to its recall without an overlap or a stale read | `exclusion`, `read` | |
| Scan windows and leased records are never stale | `read`; a fifth of the visits are now scans | The simulator, for writes without a lock |
| No write lands after the lock that guards it has passed on | `fencing`, for lease expiry only | `write_barrier_test.cpp`, the simulator |
| A call that failed has no later effect | Not covered | `failed_call_test.cpp`, the simulator |
| A mount shows current sizes and names | Not covered | `tests/mount`, `tests/differential` |
| A snapshot or backup has one history | Not covered | The storage, replication and transfer tests |

### Defects

Each has a test that failed before its fix. The last three came from a million simulated schedules.

| Defect | Test |
|---|---|
| A truncating OPEN did not wait for leased records, so a read could be stale for 180 ms. | `ATruncatingOpenWaitsForALeasedRecord` |
| A proof of death skipped groups in which the program had no open file. A delayed removal there landed after its lock had passed on. | `ProofOfDeathFencesARemovalInAGroupWithoutAnOpenFile` |
| The resend of a write that was in flight during a truncation restored the truncated bytes. | `NeverResendsAWriteThatWasInFlightBeforeATruncation` |
| Closing a file after the local unlock of a lost lock admitted a pending write in another group. | `CloseAfterTheUnlockOfALostLockAdmitsNoPendingWrite` |
| A cancelled lock request stayed in the server's queue, and its withdrawal could be granted after the call had returned. | `ReaderDoesNotYieldToACancelledWriter`; only the simulator covers the client's part |

These are not fixed:

- A lock call can wait for two recalls in a row, each shorter than a lease. In one schedule it queued behind its
  owner's unlock, which waited for a write that needed the recall of another file.
- Damage to the snapshot history prevents the copy to a new member, as [storage.md](../../../docs/storage.md) says.
- The mount restarts a blocked `unlink` or `rename` with `ESTALE`. The kernel retries only once, so the error
  might reach the program. Found by reading, and not reproduced.

### Changed tests and checks

| Change | Verdict |
|---|---|
| The checker's two allowances above | Stricter, but the wait behind a holder whose replies are dropped was now also accepted outside a cluster. 857c337 restores that limit. |
| The oracle's fencing time; the frontend's checks of reclaims, overdue recalls and cancellations | Stricter. |
| Tests that lock where they opened, since an open no longer recalls | The same assertions. |
| The simulator accepts `EROFS` from a client that once had a read-only rule | Lenient in time, for this new fault only. |
| 16d88f1 requires no minimum size after a read of the reader's own unacknowledged write | Weaker, and right: a crash may undo that write. |
| f8d2393 skips a creation in a directory that is both removed and not writable | Weaker, and right: POSIX allows either error. |
| 387cf1a removed `RareRestartsKeepEveryPromise` | Not restored: its three seeds now give other schedules. |
| The mutation `window_own_write_overtakes_read` | New, and no test detects it. |

### Two checks that reported documented behavior

- **`retention`**, once, in the cluster run with seed 101. A client was stopped for 1.05 leases. It opened a file
  0.5 ms after it resumed, and learned of its revocation 3 ms later, so the `close` failed with `EIO`. Fencing covers
  every open file, but the checker expected no error for an open that began after the fault. The file had no lock and no write.
- **The simulator's `cancellation`**, once in each of three runs of a million schedules. The server granted the request
  of a killed process, whose call never returned. The check counted the calls of that process's successor.

Another model relaxed both in 7178ab7. The simulator's exception is exact: it skips only the connections of an earlier process.
The checker's exception also accepted the loss of a lock that such an open took much later. It now requires that no lock
or write on that open succeeded. The record of seed 101 passes with it, and uses it once. No other run needed it.

### Runs

All faults, on a shared 32-core machine. Every run is listed. In each `single` run, `--test-checker` detected all corruptions.

| Commit | Topology | Seed | Calls | Granted locks | Checked writes | Checked reads | Revoked locks | Result |
|---|---|---|---|---|---|---|---|---|
| a58a217 | `single` | 101 | 904,604 | 189,879 | 132,058 | 359,673 | 24 | Passed |
| a58a217 | `group` | 101 | 2,003,851 | 419,769 | 300,323 | 791,152 | 31 | Passed |
| a58a217 | `cluster` | 101 | 4,221,049 | 913,323 | 514,323 | 1,770,052 | 59 | Failed: one report, above |
| 4ba2d9a | `group`, library and mount of 0.2.0 | 102 | 2,063,319 | 436,709 | 292,394 | 825,852 | 17 | No violation |
| fd0ed38 | `single` | 103 | 1,041,869 | 220,114 | 147,043 | 419,117 | 21 | Passed |
| fd0ed38 | `group` | 103 | 2,139,939 | 451,363 | 308,239 | 855,967 | 26 | Passed |
| fd0ed38 | `cluster` | 103 | 4,233,023 | 922,459 | 493,270 | 1,790,102 | 53 | Passed |
| 7178ab7 | `single` | 104 | 796,598 | 171,318 | 103,563 | 322,421 | 28 | Passed |
| 7178ab7 | `group` | 104 | 1,965,841 | 417,559 | 273,045 | 789,007 | 20 | Passed |
| 7178ab7 | `cluster` | 104 | 3,969,938 | 868,409 | 445,484 | 1,687,763 | 45 | Passed |

The run with 0.2.0 exited with an error after its checks, because a dead mount remained in its output directory. The
likely cause is that version's failure to detach a killed mount, which 4adb52e fixed.

## At 9272293

With seed 105, beside a full CI run on the same machine, one server and a group passed. The cluster run ended after two
minutes, because one group did not have three members in sync within 60 s. Its primary had removed standby b as slow
four times in 28 s, although all three members shared the saturated machine, and each removal lasted longer than the one
before. This is a defect of the detector, which should remove nobody when all are equally loaded. The run was not repeated at
that commit.

## Version 0.3.0

A model that had written none of them read every change to the product from 1566de1 to 5d7017b. It found no schedule
in which wildcard records or quorum commit lose a lock or a write, and no changed test that was weaker than before.

| Finding | Fix |
|---|---|
| With wildcard records, an idle clerk could delay the end of grace, and a holder could fail to reclaim its delegation. | 16dd8fa |
| A thread of the mount allocated memory at idle priority, so it could be starved while it held the allocator's lock. | 3e18038 |
| GnuTLS refused three of 25 forms of keys and certificates, which 0.2.0 had loaded. | 02612e9 |

All faults, on a shared 32-core machine, with no check relaxed. Every full run is listed. In both `single` runs,
`--test-checker` detected all corruptions. The product at 5d7017b differs from 75c97a3 in one timeout of the client's shutdown.

| Commit | Topology | Seed | Calls | Granted locks | Checked writes | Checked reads | Revoked locks | Result |
|---|---|---|---|---|---|---|---|---|
| 8111ea6 | `cluster` | 105 | 4,448,006 | 976,766 | 480,751 | 1,895,445 | 62 | Passed |
| 797eaa1 | `group` | 106 | 2,490,770 | 522,780 | 367,951 | 995,285 | 22 | Passed |
| 3d8d5ef | `single` | 107 | 705,884 | 152,862 | 87,142 | 286,577 | 22 | Passed |
| 75c97a3 | `cluster` | 105 | 4,108,143 | 900,030 | 454,820 | 1,749,929 | 50 | Failed: three late locks |
| 75c97a3 | `group` | 108 | 2,164,027 | 458,131 | 306,731 | 866,900 | 25 | Passed |
| 75c97a3 | `single` | 108 | 1,149,391 | 241,421 | 168,415 | 460,730 | 24 | Passed |
| 5d7017b | `cluster` | 105 | 4,714,134 | 1,024,730 | 568,836 | 1,986,025 | 47 | Passed |
| 5d7017b | `cluster` | 108 | 4,744,338 | 1,030,468 | 570,958 | 2,001,682 | 53 | Passed |

In the failed run, three blocking locks on healthy volumes took 2.5 to 2.9 s, against a limit of 2.5 s. It ran beside CI, and after
three minutes I also started a stress test of backup and restore, and three more servers, on the same disk. From that second on,
the median stable write rose from 1 or 2 ms, and during those waits it was about 100 to 150 ms in every serving group. Each of the three
locks waited while 7 to 15 others were granted on its records. No member was removed as slow, although three were named as slow.

To test that explanation, the seed ran once more without that load. An unrelated `fdatasync` then had a p99 of 1.5 ms, and the
run passed. The failed run had no such measurement below the harness's own threshold, so the disk is the likely cause, not a proven one.
