# Deterministic simulation

## Problem

The failures that matter need three or four events within milliseconds of each other, and then a
lease of waiting. Real-process tests reach one such order in several seconds. The simulator runs
the production `NfsServer`, `LogStore`, `ClientCore` and `GroupMember` in one thread in virtual
time: about 40 simulated seconds and 36 faults in 5 ms, or 21 ms for a group.

## The oracle

The oracle sees what applications see, plus the times of replies on the wire. It has an array of
modes for each owner and a set of possible values for each record, and no range or lease code.

- **A hold ends at the client's own deadline.** Counting a hold until the application is told of
  the loss would report every long partition as an overlap. But the deadline comes from the
  product, so by itself it would let a client excuse anything by expiring early or returning later.
  Two more checks close that: a holder whose range another owner has held may never be valid
  again, and a loss is legal only if the wire shows a full lease of silence that lasted until the
  deadline.
- **Silence is measured in serving time**: without pauses and downtime, and without the time in
  which a primary refuses to reply. Choosing the strict reading found defect 2 below.
- **Fencing is checked through data.** Applications never look at the deadline and keep writing.
  Each write has a unique value, so a late write shows in the next holder's read.
- **The library alone cannot test the server's fencing**, because it stops at its deadline and
  sends seqid 0. A second, minimal client has no deadline and writes with old seqids.

Three false alarms were the oracle's: an empty `commit` succeeds without a message after a
revocation; an unstable write that began past the deadline was taken for stable; and a late request
of a killed process counted as a renewal by its successor. One was the simulated driver's, which
lacked the keepalive acknowledgements of the real one. A later review found two of the three
corrections too lenient, and replaced them; see [promise-check.md](promise-check.md).

One mutation, reclaiming a delegation after DELEGRETURN was sent, was **not** detected in 90,000
schedules and was dropped from the list; see [mutation-check.md](mutation-check.md).

## Where to put the faults

The first version injected faults at uniformly random times, with one mix of operations. It passed
nearly everything, which was suspicious: 300 schedules had only 101 revocations that mattered. The
one defect that it had found, in 1 of 39,000 schedules, served as a benchmark.

| Version | Schedules that show defect 1 |
|---|---|
| Faults at random times | 1 of 39,000 |
| Also just after requests and revocations; write, close and stability mix drawn for each seed | 17 of 24,000 |

Aiming faults at etcd changes in the same way produced defects 5 and 6 within 20,000 schedules.

## Defects found

| # | Component | Defect | Rate |
|---|---|---|---|
| 1 | Client | After a restart it resent its whole list of writes in order. If it died halfway, an old unstable write had overwritten a newer **acknowledged stable** one. Now only the newest bytes are kept. | above |
| 2 | Server | A primary without its group lease closed every connection, but still consumed client leases and grace. | 9 of 3,000 group schedules |
| 3 | Server | Two administrative revocations of one client left two recovery records with one owner. A restart then adopted the wrong one, and refused valid reclaims. | 1 of 10,500 |
| 4 | Replication | A diverged standby was overwritten with a snapshot while it was the only other in-sync copy. Losing the primary's disk then lost everything. | 1 of 9,000 |
| 5 | Replication | The same, with the primary returning on an old disk image: the group served without an acknowledged write. | 1 of 14,000 |
| 6 | Replication and store | After the fix for 4, and a power loss of all members: the new primary had checkpointed past both standbys, which could be neither removed nor overwritten. The group never served again. | 2 of 17,500 |
| 7 | Client | A recall that was pending at a restart started its handoff before the file was reclaimed, with the old delegation stateid. The error lost the file's locks. | 1 of 1,000,000 |

Reading the server and the client line by line before the first run had found none of these. Each
lies between two mechanisms that are correct alone.

The simulator missed one overlap, which a threaded stress test of the client found: an owner's lock
could overtake its own unlock. Simulated applications had always waited for each call. They now
sometimes continue, and the defect is the mutation `client_owner_call_order`.

## Long runs

| Commit | Schedules | CPU time | Faults | Recalls before their grant | Checked reads | Failed |
|---|---|---|---|---|---|---|
| 1af9807 | 1,000,000, one server | 83 min | 36.1 million | 288,006 | 89.8 million | 3: defect 7, and the third false alarm twice |
| c0df887 | 150,000, group | 53 min | 5.7 million | 44,269 | 14.1 million | 0 |
| e4ba6cc | 72,000, one server, after the last fix | | | | | 0 |

## A second lock domain, users and unlocked access

Independent testing of 0.1.0 found a lost stable write and a lost lock that a million schedules had
missed. The applications locked and wrote one file, as root, and never without a lock. The oracle's
"set of possible values" even depended on that: it assumed one writer at a time.

The oracle now keeps every write with the interval in which it can take effect, and a read may return
any write that is not known to precede another completed one. Locks only shorten intervals: a new
holder ends the interval of the previous holder's writes. That one rule replaced the separate checks
for late writes, unstable writes and truncation, and it judges unlocked and cached reads too.

Each seed turns on each feature with probability 0.35, so most schedules stay simple enough to reach
deep states, and a feature can be left off while its fault is unfixed. On the 0.1.0 logic, of 3,000
schedules with one feature allowed:

| Feature | Failed | Fault |
|---|---|---|
| None, or a second volume | 0 | |
| Locks that guard another file | 17 | A resend replaced the next holder's stable write. |
| Unlocked access | 15 | The same, and a write in flight that took effect twice. |
| Users, modes and owners | 761 | A reclaim refused after `chmod` (306). Not known before: the second user of one client's open got `EACCES` after `chmod`, with no restart (455). |
| Renames and links | 94 | A call that was repeated across a restart failed although it took effect. |

Uniform applications rarely earn a range delegation, so 60% of the seeds have a busy client with
visitors, or busy readers with one writer. In 12,000 schedules that gave 123,519 range grants, 82,654
range recalls and 267,797 cached reads of files that another client had open.

| # | Defect found in the new code | Rate |
|---|---|---|
| 8 | A write past the end of the file recalls no range. The holder read and cached it before it was durable, a crash undid it, and the list of changes was rightly empty. The Spin model has no end of file, so it could not show this. | 1 of 16,000 |
| 9 | A downgrade recalled the client's own range. When that recall was overdue, the client took the error for lost state. | 1 of 32,000 |
| 10 | A returning client that waited for the result of an old call was fenced for not reclaiming. | 1 of 32,000 |
| 11 | A writer died with a write in flight on one volume and its lock on another. The next holder read the write, and a crash undid it. On one volume the durable revocation covers the write. | 1 of 200,000 |
| 12 | A revoked client that lost no lock held all its calls until every file was open again. One open waited a lease for a silent holder, and a lock on another file then waited a second lease. | 1 of 150,000 with a group |

False alarms: a late rename of a killed administrator made its successor create a second file; a
read was judged by what had been acknowledged at its end instead of its start; and a combined
lock-and-read can return a local grant after the deadline, because its read waited.

At 0834689, 850,000 schedules with one server and 150,000 with a group had 38.0 million faults, 6.1 million
range recalls and 303 million checked reads. One failed: defect 12.

## The second million

With defect 12 fixed, a million other seeds (3,000,000 to 3,999,999, the same mix) had three failures.

| # | Defect | Rate |
|---|---|---|
| 13 | The fix of 12 let a revoked client lock its other files while one open still waited. After a restart the server had no record of that open and refused its reclaim. The client took the refusal for a lost lock and fenced every file. Such a file is now only opened again. | 2 of 850,000 |
| 14 | A lock in a shared file guarded an unstable write to a delegated file, and its release waited for the COMMIT. A restart dropped the released lock, and the client ended its reclaim before it resent the write, because the delegation protected those bytes. Another client took the lock. The writer was then partitioned and killed, and the write was lost after its lock had passed on. Unless all its files are delegated, the client now makes every write stable before RECLAIM_COMPLETE. | 1 of 850,000 |

Defect 14 first looked like a false alarm, since an unstable write may be lost when both the server
and the client fail. The trace showed the grant to the second client, after which it may not.

With both fixed, the same million had no failure. These seeds found the defects, so they are no
fresh sample: each million so far has found something, and another may. The three seeds are a test,
which holds only until a change to the messages alters their schedules. The restart benchmark
predates the fix of 14, which adds one stable write for each delegated file with uncommitted data.

## Deaths, shutdowns and abandoned calls

Version 0.2.0 passed a million schedules, and still had six defects in the simulated cores. Five were in paths that no
schedule reached. For the sixth the oracle accepted the symptom: any `EIO` from an overdue recall.

The new simulator was built against 1838a70, without the three interfaces that it lacks. Each row had only the
features that it needs, and no unawaited writes. The check of the first row was off for the others.

| Defect of 1838a70 | What the simulator gained | Failed schedules |
|---|---|---|
| A lock is granted after its call has failed | A check of each grant against the client's pending calls | 146 of 400, with all features |
| A failed open truncates | Truncating opens | 244 of 3,000 |
| A refused resend loses a write without a fence | A restart with a read-only rule | 7 of 3,000 |
| A slow holder never returns a range | A client that handles callbacks late; an overdue recall needs a fault as its cause | 6 of 3,000 |
| A shutdown releases a lock before its write has ended | Shutdown | 2 of 3,000 |
| A proof of death does the same | Instance tokens | 1 of 3,000 |
| A local unlock lifts the write deadline | Programs that sleep through the loss of a lock | 1 of 8,000 |

The last three need a fault within one write, so 7% of the writes under another file's lock now start one.

Two checks had been loosened to pass, and are strict again. After one revocation in any volume, the oracle accepted all
later losses in the others; now they must fall in the instant in which the client learns of a permitted loss. Any client
could be revoked after two leases without RECLAIM_COMPLETE; now a lease without a fault and without it is a violation.
A mutation for each fails, at seeds 242 and 0.

The new schedules found four defects in the later code:

| # | Defect | Rate |
|---|---|---|
| 15 | CANCEL_CALL overtook its call and did nothing, so the lock was granted after the timeout. It is now repeated. | 4 of 4,000 |
| 16 | A truncating open skipped an empty file. It was empty by another truncation that was not durable yet, and a crash brought the data back. | 1 of 4,000 |
| 17 | A handoff cancelled a second waiter's range recall, whose reply was then ignored. That waiter needed two callbacks in series, and got `EIO` from a slow holder. | 2 of 30,000 |
| 18 | One request's success ended its client's reservation, while another was between two attempts. The holder took that range again, and the two recalls together exceeded a lease. | 1 of 12,000 |

The first model of a slow holder delayed its callback replies and let its later requests overtake them, which one TCP
connection cannot do. An overtaken reply is discarded, and two callbacks of half a lease each made the recall overdue
in 2 of 6,000 schedules. The slow holder now keeps its order. Overtaken replies remain as a fault, checked for safety only.

The three seeds of defects 13 and 14 are now two direct tests. Four mutations that no seed detects have direct tests too.
The first one for `range_unlock_before_return` passed without the safeguard: the queued unlock must span a server lock and
a local one.

## Six failures of the million at fd0ed38

| Seed | Cause | Change |
|---|---|---|
| 1700808103 | A fenced client polled for the end of its abandoned write before RECLAIM_COMPLETE. The server restarted, and the poll fired after the session was discarded and before the epoch advanced. The new session then began with RECLAIM_COMPLETE, and a lock taken in it was "reclaimed" and lost. | Product: a new epoch drops queued recovery requests. |
| 1700694004, 1700770856 | An unstable write overlapped a stable one in flight. Its reply came first, and the stable write's reply then discarded the copy kept for a resend. A power loss lost the acknowledged write. | Product: such a write is sent as stable. |
| 1700271336, 1700380490 | An owner read its own unacknowledged write, and the model inferred a file size from it. A power loss then undid the write, as it may. | Model: no size is inferred from such a value. |
| Group 1800093630 | A simulated connection used its frontend after that member had stopped being primary. | Harness. |

## Two runs of a million for 0.3.0

| Commit | First seed | One server | `--group` | Failures |
|---|---|---|---|---|
| 75c97a3 | 2520000000 | 857,500 | 148,750 | 15, all with `--group` |
| 5d7017b | 2530000000 | 743,750 | 262,500 | 0 |

The 15 were an error of the stricter check of `EROFS`, as in seed 2520434308. A read-only connection refused a request, and the
end of the rule closed it before the reply was sent. The retransmission got the cached refusal, as RFC 8881 requires, on a
connection with write access. The check now accepts that if the same XID arrived on a read-only connection during the call.
Its author made the correction, and nobody reviewed it.
