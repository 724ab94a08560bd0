# The handoff in the callback's reply

**Problem.** The storm had no slack: with arrivals at half the rate, the same code met the target. A handoff with its
update was ten messages: OPEN+LOCK, CB_RECALL, the desktop's compound, READ, WRITE+LOCKU, and their replies. The least
is six, because the clerk must ask, the desktop must be asked, and the clerk must write.

All counts below are from `workloads/close.toml --scale 0.1 --set files.data_kib=256`, one run each on a busy machine.
They are messages above a normal day. Repeated runs differ by about 0.5, and by 2 in the last column.

| Step | For a handoff, in the storm | In the whole run | For a later update |
|---|---|---|---|
| Before | 11.1 | 24.2 | 16.6 |
| The reply is the return, data with a grant, upgrade in place | 8.8 | 19.3 | 14.9 |
| The record comes with the open | 6.9 | 16.9 | 15.0 |
| The same, a few commits later | 6.4 | 16.3 | 13.2 |
| A visit costs 2 credits, not 8 | 6.4 | 15.2 | 12.1 |

The first step in two parts, as requests of the whole run: 232,718 before; 231,000 with the new operations while an
open still recalled the whole file; 224,615 once the lock caused the recall.

What remains of the 15: six, the clerk's CLOSE (2), the desktop's request for the visited record (2, for 83% of the
files) and the upgrade (4).

## A reply has no acknowledgement

The desktop does not know whether its reply arrived, and gets no lock stateids for the locks in it.

| Option | Why not |
|---|---|
| Lock stateids that both sides derive | A LOCKU could still overtake a lost reply, and the repeated reply would bring the lock back. |
| The server holds the desktop's requests while a recall is unanswered | It must park the holder's own returns, which can deadlock. |
| **The client repeats the reply as the first operation of its next request** | Chosen. The delegation's stateid makes it apply once, and its result has the lock stateids. |

The next request is nearly always RANGE_GET or FILE_GET, so the repetition is free: 1,969 of 2,000 handoffs. A LOCK or
LOCKU gets a HAND_OVER of its own first. If the recalled range has a lock, the client sends that at once, because someone
is about to wait for the LOCKU.

Pushed locks are holes in the kept ranges. Keeping them local would have been less work, but then the reply would push
nothing. As holes, other clients' probes of them need no callback, and the next grant takes them back anyway.

Range recalls do not carry locks. A lock in a recalled range is always contended, so its stateid is needed at once.

## An open recalls nothing

The mount's OPEN names no range. With the new callback and the old rule, 6 of 1,163 simulated handoffs kept any
range, since the open had already recalled everything. A holder that writes through needs no recall before another
client locks or writes, so the open now passes, and its first lock names the range.

**The cost:** for separate calls, the sync of the opener's recovery record and the callback are now serial. Two ways to
overlap them again were rejected without being built:

- Answer the OPEN before its record is durable. After a crash it cannot be reclaimed, and opening again fails if the
  file's mode has changed or its name is gone.
- Start a recall of the whole file without waiting. The desktop then needs the server for its next lock, in the storm.

## The upgrade

To get the whole file again, a desktop returned its ranges, transferred its locks, got the delegation, and unlocked
them at the server: six messages, without local locks meanwhile. FILE_GET converts in place, in four.

The danger is a recall of a stateid that the client does not know. It answers that with DELEGRETURN, which is safe
only while no local lock depends on the delegation. After an upgrade whose reply was lost, some do. So the client defers such
recalls while FILE_GET is pending, and a repeated FILE_GET gets the same stateid.

A grant in the callback itself would save two more messages. But the check for changed sizes relies on authority
arriving only in a compound's reply, and upgrades are not in the storm.

Sending all of a client's offers in one tick, so that they share packets, showed no gain in one run: 13.6 packets for each
handoff against 12.1, and 14.9 messages against 14.2. The later upgrade probably leaves more visited records to fetch.

| Locks transferred, of 40,000 held (`many-locks.toml --scale 0.2`) | |
|---|---|
| Before | 90,009 |
| With FILE_GET | 60,009 |
| A negative credit no longer returns over 256 locks, and the cost is 2 | 40,008 |

## The price of a visit

A server lock is four messages. A recall is two, and getting the record back two more, with its data. So the break-even
price is one use for each visit, and 8 was from when both were dearer.

| Price | Close: a later update | Desktops' server locks | Requests blocked by stopped desktops | `two-desktops.toml`: requests + recalls |
|---|---|---|---|---|
| 8 | 13.2 | 1,691 | 24 | 147,823 |
| 4 | 12.8 | 876 | 24 | |
| 3 | | | | 149,876 |
| **2** | 12.1 | 224 | 24 | 148,785 |
| 1 | 12.3 | 123 | 25 | |

The highest balance then fell from 32 to 12, so that a busy visitor still ends the recalls within ten. That gave back a
part of the gain: 542 server locks.

## Clients that take turns

The hold-off outlived a file's last close, for clients that keep a delegation past their CLOSE. The library does not, so
its next delegation costs nobody a recall. Two Python clients that alternate every 20 ms, with an overlap in every sixth turn,
had 8% of their locks local. Now they have 97 to 100%.

## Checks

`spec/ranges.pml` got the handoff, its lost and repeated replies, and the upgrade before the code did. With all lock
modes the search passed 34 million states in seven minutes without an end. With only exclusive locks in those runs it has 4,968,651.
It found no fault in the design, and fails without each of ten new safeguards.

At first the simulator found no fault either, but it hardly looked: 50 of 963 handoffs kept ranges, since its visitors
stayed in their files. Brief visits doubled that. It detects six of the thirteen new mutations within 400 seeds. The
other seven need a particular reordering or an unstable write, and each has a scripted test.

Once the simulator also delayed callback replies, it found one fault. A handoff cancelled the range recall of a second waiter,
so its reply was ignored and that waiter needed two callbacks in series, which can exceed a lease.

## Racing recalls against grants

Both workloads counted attempts, not hits. These are the recalls that reached the client before the reply that it awaited,
in runs of 10 s. Every history passed.

| Workload | Attempts a second | Hits a second |
|---|---|---|
| Files, open and lock as separate calls | | 0, since an open recalls nothing |
| Files, open with its lock | 2,500 | 1,150 |
| The same, 1,000 processes | 8,000 | 6,700 |
| Ranges, steps in a random order, overloaded | 5,000 | 0.1 |
| Ranges, steps 0.1 ms apart, busy machine | 5,000 | 1,000 |
| The contended record changes with each round | 5,000 | 2,100 |
| The same on 32 dedicated cores, with 7 of them stolen (four runs) | 10,000 | 3,700 to 4,600 |
| The same, quiet (two runs) | 10,000 | 6,200 |

An overloaded run has almost no hits, because the three processes of a race fall behind their schedule by different amounts.
