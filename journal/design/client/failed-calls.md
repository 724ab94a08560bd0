# A failed call has no later effect

**Problem.** A timeout or cancellation completed the call at once, and left its request with the session.

- `open("w+", timeout=0.5)` behind a stopped range holder timed out. Its SETATTR kept being retried, and emptied the
  file when the holder resumed.
- An open truncated before it took its `first_lock`, so a refused open had destroyed the data.
- A cancelled lock wait stayed parked for half a round trip. If the holder unlocked in that time, the server granted
  it, and a third client's `F_SETLK` failed until the grant was undone.
- Found while listing the calls that can be interrupted: a creation that the network delayed ran after its timeout.

`FailedCallTest` has these cases. Six of its first seven tests failed before the change.

**The conflict.** A timeout must also end a call whose server is unreachable. No protocol gives both a bounded wait and a
known outcome. What can be had is a known outcome while the server answers, and otherwise no *later* change of a file.

| Option | Why not |
|---|---|
| Wait for the reply of every request that was sent | A timeout would no longer cover an outage. Kept only for mutations on servers without deadlines. |
| Fail at once, and send the call's deadline with SET_DEADLINE | A cancellation has no deadline, and a truncation just before the deadline would be reported as a failure. |
| Wait for the existing withdrawal, a nonblocking LOCK | It is parked behind the same recall as the original, so each timeout behind a stopped holder would take 1 s longer. It also cannot name the LOCK in an OPEN compound. |

**Chosen.**

1. CANCEL_CALL names a slot, and the server answers its parked compound at once, whatever it waits for.
2. The call reports its failure after that reply and the undo of any grant. `UndoTimer` bounds the wait at 0.5 s of silence.
3. Each attempt of a creation or truncation that can be interrupted is valid for 0.5 s, by SET_DEADLINE, and the call
   never fails before that has passed. The window doubles the round trip of an attempt that arrived late, so a slow
   link still makes progress. The session refuses to send a request whose `Cancellation` has an error.
4. Truncation is the last step of an open, and a call that has truncated succeeds.

**What went wrong.** The deadline needs a sample of the server's clock, and the first version had none until an attempt
had been refused, which cost each new client a round trip. The negotiation now fetches one. A sample loses a tenth of
its age, so a creation after 5 s without one still costs that round trip. The reply to a parked request carries a reading
that is up to 1 s old, so `ServerClock` keeps the better sample instead of the latest.

**`lock_and_read`** ignored its timeout once the lock was granted, so a cache miss waited for a paused server. The read
now goes to a buffer of the library's own, and an interruption restores the owner's previous locks. Unlocking the range,
as after a failed read, would silently drop the shared lock of a caller whose upgrade timed out. The fast path does not
know the previous locks, so it now reads the cache first and takes no lock on a miss, in one critical section instead of two.

## The undo itself was a later effect

A million schedules at 92db123 had four overlaps, all from this design. An open had its first lock, for an explicit
owner, and timed out while its truncation was unanswered. The undo waited for that answer. Meanwhile the same owner locked
again, and the late undo released that lock. The undo is now queued before the call returns, so the owner's later
locks follow it, and the write barrier keeps it behind the truncation. Seeds 1500085899, 1500207935, 1500280099 and group
seed 1600066419 showed it.

## An owner that conflicted with itself

Under AddressSanitizer, a restore of two links to one file failed twice with "it is locked". Its threads opened that file
at once, each with a first lock of the same explicit owner. Until the reply an open has a state of its own, so the server
saw two owners, and a denial that arrived first had become final. A non-blocking first lock of an explicit owner now follows
the OPEN, at the cost of one round trip.
