# The desktop as witness of the visitor's entry

**Problem.** No open may be reported before a restart would know of it, so every handoff waited for a commit of the log. The roofline is two
round trips: clerk to server, and server to desktop. A patch that skipped the wait took a scaled close's median from 1.5 to 0.55 ms. Wildcard
records (wildcard-records.md) had removed that wait, and were withdrawn because files waited a lease for a clerk that had never opened them
(../../bugs/state/absent-clerk-blocks-unrelated-files.md). Something has to remember *who* opened *which* file until the log does.

## Options

| Option | Why not |
|---|---|
| Record in advance | The clerks' files are not predictable, and a record that names no file is the wildcard. |
| A standby's memory | Only for a group, and it is the round trip of which a commit on tmpfs consists anyway. |
| A mapped file with the boot ID | Only for the crash of a process on one server. |
| Answer an open without a lock at once, and witness only locks | Saves the mount a round trip. But after a crash the file could be removed, or get another mode or a share reservation, before the mount reopens it, and the mount's cached pages would have no record. Each needs its own rule. |
| A signed token that the desktop and the visitor both keep | Needs a stored, replicated key, and a change of every visitor's reply. Its only gain is the reclaim of a visitor that returns before its witness, and the permissions can decide that. |
| **The desktop keeps the entry, and reports it after a restart** | Chosen. One mechanism for a server and a group, and no change on the visitor's side. |

The desktop is the natural witness: the recall goes there anyway, and its own durable record keeps the file in grace until it has spoken.

## What it takes

- **The visitor returns first.** Making it wait for the report would stop all its files for an absent desktop. But while the file is in grace
  nobody can have changed its mode, so the mode at the restart is the one that allowed the open, provided that the last SETATTR was durable.
  The reclaim's own credentials cannot decide: a mount's open serves many users, and a reclaim carries at most 16 groups. So the visitor's record lists the users.
- **The witness never reports.** Its files then wait for all recent visitors. That needs both roles on disk in advance: without the visitor's row
  every absent client would count, and without the witness's row every kernel client would look like a lost witness. The reservations are logged
  before the witness's record is erased, in each of the three places that erase one.
- **Stale entries.** A desktop learns the durable position only with its next message, so it reports the entries of up to half a second. Restoring
  them all would be safe, but a dead mount would block a thousand files that it had closed. The log position, with its epoch's ID, tells which are lost.
- **An earlier entry of the same visitor,** with narrow reclaim bounds, whose erasure was lost too, would pass for the reported one. So the
  file's last erasure must be durable.
- **The mount's open** recalls nothing, and gets a callback of its own. The reply takes the earlier of that and the commit, so a stopped desktop delays no open.
- The holder's recent writes need not be durable: they change no permission. I first meant to compare the file's change attribute with the durable
  position, which would have sent every handoff of a file with a write in flight to the log.

A user's first handoff in 2 s waits for the log, which stores the visitor's row meanwhile. A longer lifetime would spare more of those, and make more
absent clients count when a witness is lost. [That wait cannot go](first-visits.md) without a cost after a restart.

## What it gains

The full close with 256 KiB files, shortened to 7 s, on 32 AMD EPYC cores: 10 for the server, 4 for the mount and 18 for the clients. The variants ran in turn, three
times, on stores that their first runs had populated. The commit still took two syncs. Every history passed, and the hypervisor took at most 0.3 cores. Times are in ms.

| Variant | Handoff p50 | p99 | Library's p99 | Mount's p50 | Mount's p99 | Server cores |
|---|---|---|---|---|---|---|
| Every open waits for the log | 4.2, 2.9, 2.5 | 16, 14, 21 | 15, 7.3, 5.4 | 6.6, 4.6, 5.6 | 19, 17, 59 | 7.8, 7.6, 7.2 |
| **Witnesses** | 1.5, 1.7, 1.8 | 13, 11, 7.7 | 4.2, 6.8, 5.4 | 3.8, 3.0, 3.3 | 23, 15, 11 | 7.6, 7.9, 7.8 |
| And the entry starts no sync | 1.8, 2.1, 2.6 | 30, 15, 52 | 12, 11, 20 | 4.2, 3.4, 13 | 37, 21, 69 | 7.9, 7.8, 8.0 |
| And the mount's open waits for nothing (unsafe) | 1.7, 1.4, 1.4 | 6.8, 5.2, 8.7 | 6.3, 4.2, 4.4 | 2.4, 2.3, 2.3 | 8.2, 6.5, 13 | 8.1, 7.5, 7.4 |
| And a first visit does not wait (unsafe) | 1.3, 1.5, 1.1 | 11, 5.8, 17 | 4.2, 5.1, 3.4 | 2.9, 2.6, 4.0 | 26, 7.4, 20 | 7.4, 7.4, 7.2 |
| And five loops instead of eight | 2.0, 3.1, 2.6 | 13, 27, 14 | 13, 27, 14 | 2.8, 2.8, 3.1 | 14, 16, 22 | 6.3, 6.4, 6.6 |

By a mistake in preparing the commits, only the first row had the store's ordered admission of writes, which is meant for loads past the store's capacity.

The median fell by 40%, and the p99 by a third, which is within its noise. The goal of 2 ms is far. What remains is not the log:

- **The machine is full.** The load generator alone starts 1% of its requests 1.2 to 1.9 ms late, and those waits count. Two round trips take 1.6 ms here, and 0.42 ms at
  a twentieth of the size, where the p99 was 1.8 ms in one run on four shared cores, with the data in memory.
- **The p99 is the mount's,** and it is worst in the storm's last 200 ms, in all three runs: 20, 15 and 10 ms, against 3.8 to 6.2 between 30 and 400 ms. A queue builds up there.
- **The callback for the mount's open** costs it about 1 ms. Removing it needs the three rules that the options above avoid. It is the next thing to try.
- **I expected fewer syncs to save CPU time.** They saved none, since the storm's writes keep the log's thread busy anyway, and all three runs were slower. I did not find out why.
- **Server CPU time did not change.** In a profile of a tenth of the close, 41% of it was the kernel's switching to and waking of threads, and no function of ours had 1.5%. Five loops
  save 1.4 cores by sleeping less, and double the library's p99, so the default stays.

## Checks

`spec/witness.pml` has 831,564 states, and fails without each of eleven safeguards. Each run picks one of four features; with all of them
together it has 7,036,878 states. It found no fault in the design.

The simulator answers 40% of the witnessed entries with a stalled disk and one or two power losses, and ends the witness or delays one client. At first it had
205 such entries in 1,500 schedules, because its clients open a file too rarely to stay visitors. With a longer lifetime it has 1,100, of which the log loses 140.
It detects the removal of the report, of the early reclaim and of the reservation within 1,300 seeds. Fifteen narrower safeguards have scripted tests.
A scenario that killed the witness passed without the reservation, so it tested nothing and was removed: the scripted tests cover that case.

Writing one of those showed that the reply to an early reclaim did not wait for the entry that it added. The visitor could then have become a witness itself
without a durable record.
