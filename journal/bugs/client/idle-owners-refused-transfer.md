# A handoff past the stateid limit lost its locks (60.8)

**Found by.** A model tester.

**Symptom.** With a limit of 100, a program that never held more than 90 locks lost them at the fifth handoff.

**Cause.** An owner keeps its stateid after its last unlock, and the library counted only locks.

**Fix.** Whenever transfers have added owners for half of the limit, the library frees the stateids of all idle ones. It also
retries a transfer that gets NFS4ERR_NOSPC for 25 s, as those requests may be on their way.

**Cost.** One request for each idle owner.

**Tests.** `core/refused_transfer_loses_locks`.

## A refusal of over 25 s

Several clients of one host can still exceed four times the host's limit together, with about five million owners. No client knows the
others' local locks, and the server must bound its memory. The library then gave up its locks after 25 s.

**Fix.** It repeats the transfer for as long as a rangefs server refuses it. The server never revokes a holder that renews, so the locks stay
valid, the recall becomes overdue, and `health` names the holder.

**Also found.** With only that, the new script hung in an unlock. A packet trace showed a LOCK_TRANSFER for an owner that already had its
stateid, after the ranges' delegation had ended. The server applied the ordinary limit to it, so any client above that limit was refused, and
before this fix lost its locks. The server now checks the limit only when it allocates a stateid.

**Cost.** The holder's lock calls in that file wait, and waiters get `EIO` after a lease, until some client of the host frees owners or ends.

**Test.** `core/long_refusal_of_transfer_loses_locks`. It exceeds a lowered limit of one client; the five million owners were not run.
