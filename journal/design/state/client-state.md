# The client's protocol state

## Problem

A lock must stay held, and exclusive, while the file moves between local and server arbitration, while
replies are lost, and while the server restarts at any point in between. The failures reported
against other clients are nearly all orderings: a recall ahead of its grant, a restart in the middle
of a return, an OPEN that crosses a CLOSE.

## Decisions

**Requests are encoded when they get a slot, not when they are made.** After a restart a request is
simply encoded again, with the new stateids, or finds that its file is lost. The alternative, one
coroutine per call, reads better, but each suspension point would have needed its own check for a
restart. It was not built.

**The lock table never holds more than the server does.** A lock enters it after the reply, and leaves
it before LOCKU is sent. Reclaim then sends the table as it is. One request breaks that rule: a shared
lock over a range that the owner holds partly exclusively both acquires and weakens, so after a lost
reply neither the old nor the new state is safe to reclaim. It is sent as two steps: shared locks on
the gaps, which can be denied and undone, then the downgrade, which cannot be denied.

**Server locks are released when a delegation arrives.** They stay valid under it (RFC 8881 section
10.4.7), so one that is then unlocked locally would reappear after the return.

| Option | Cost |
|---|---|
| Track the server's view and send a difference at the recall | A second table, and unlocks on the handoff's critical path |
| LOCKU of everything at the start of the handoff compound | Not repeatable: if DELEGRETURN had been executed, the LOCKU would release real locks |
| Release them in the background right after the grant (chosen) | One message per re-delegation |

A handoff is then only LOCKs and DELEGRETURN, and repeating it is harmless.

**Each OPEN by name has a new open-owner.** With one owner per client, a delayed OPEN reply can install
a stateid that a later CLOSE has already ended, and sequence numbers alone do not reveal that. With a
new owner nothing else can touch the state. The price is a second message when the file turns out to be
open already. Lock owner names include the open's serial number for the same reason: the LOCKU of a
close in flight must not release the locks of the next open.

**A recall that overtakes its grant is answered with success and stored on the referring slot.** The
RFC suggests waiting and then answering DELAY, which costs the waiter a retry interval. Since the client
will certainly return the delegation when that reply arrives, there is nothing to retry.

**Once the lock transfer has begun, a restart reclaims the open and the locks, never the delegation.**
DELEGRETURN may have been executed, and then another client may be reclaiming locks of its own.

**Every `File` that was open at a revocation fails afterwards, even one without locks.** The Linux
client reopens such files silently. An application that reads under a lock, unlocks, and later writes on
the strength of that read would not notice; failing is the reading of "every operation with the old
state is refused" that needs no reasoning about the application.

## What went wrong

- **Owners that contended only with each other never got the delegation back.** A test with three
  threads on one record hung about every second run. The server grants nothing while a request is
  parked, and that client always had one parked. Now, while a request for the delegation is due, such
  waiters stay in the client, and WANT_DELEGATION goes with a call that overlaps no other in flight. Ten
  of ten runs then regained it four times in under 2 s.
- **A timed-out wait delayed its owner's next call by up to a second,** because the abandoned LOCK was
  still parked and one owner's overlapping calls are serialized. The client now sends the nonblocking
  form beside it, which ends the parked one, and undoes whichever of the two was granted.
- **64 slots were assumed to be plenty.** In the close, the mount's 480 callers filled them with opens
  parked on paused holders and with durable writes, and lookups queued behind both. The client now asks
  for 1,024, and writes get at most half. The limit counts writes, not free slots: otherwise parked
  waiters could keep the holder from sending the write that it must finish before it unlocks.
- **Fast reconnection is harmful without state.** Retrying every 10 to 250 ms is right for a reclaim. When
  36,000 new clients did it to one server, their set-up never finished. Without open files, the pause
  after a timeout or a closed connection is now random, and its bound doubles up to 3 s.
- **An unlock could release its owner's next lock.** The unlock was waiting for a commit when a
  delegation arrived. Local arbitration skipped it, granted the owner's next lock on the range, and ran
  the unlock afterwards. It needs an asynchronous unlock with the next lock already queued, which the
  simulator's applications did not do. A test with real threads, disconnects and restarts lost one
  update in 2,441, in one run of about fifty. Under a delegation every waiting operation now runs, in
  order.
- **A handoff could start in the middle of a reclaim,** with the previous server's delegation stateid,
  and then lose the file. The simulator found it once in a million schedules. A file's delegation now
  takes no step until its open is reclaimed.
