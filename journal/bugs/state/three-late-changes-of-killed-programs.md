# Three more ways for a killed program's change to land late (46.6, 46.7)

All three were found by reading. The first two reproduced with an injected clock and a raw client; none was seen with Linux.

## A crash lost the refusal (46.6, fixed)

The row of an overdue or superseded change was erased before the reply that refused it. After a crash in between, Linux resent the change, and it landed.

The refusal now stays in the row until the host shows that it has the reply: by a new request on that slot, or by a second one on slot 0 that reports the slot as free.
The first one on slot 0 may be older than the refused request.

**Cost.** If the server restarts after the reply and before that evidence, one identical change of a live program fails with `EIO`. On an idle host, the window is up to two renewals.

## A request had a slot, but no xid (46.7, fixed)

`nfs41_release_slot` gives a slot to a queued request, which gets its xid only when its worker runs. Until then it is no gap, and the table may report a free slot.

Requests queue only while the table is full. So after a report of a full table, an unlock now waits until each slot has had a new request, or is above the highest one in use.
Linux takes the lowest free slot, so an idle slot cannot stay below a busy one for longer than that one's request takes. An overtaken request shows an earlier state, and clears nothing.

| Other option | Why not |
|---|---|
| A drain for each unlock beside another request | It costs every concurrent unlock several round trips, also on hosts that never fill the table. |

Two tests had required the unlock to pass in exactly this state. They now require it only once the other slots are free.

**Cost.** After a full table, an unlock can be postponed once more, by Linux's 100 ms. With Linux 6.12 in QEMU, four unlocks beside a direct write of 100 MiB each took 54 to 67 attempts,
while the write kept the slots busy for 6 to 8 s. The next unlock took one.

## Two identical changes (a limit)

A retry is overdue, so the next identical request fails. If that one comes from a live program, the retry follows and lands.

Take two runs. In the first, the overdue retry arrives, and then a live program's identical write. In the second, they arrive in the other order. A WRITE has the
host's stateid, a RENAME has none, and a retry has a new xid and slot, so the server receives the same bytes in both. It must accept a live program's change at some time, or
that record or name could never be written again. A drain does not bound that time: a retry that sleeps, or whose worker has not run, has no slot and is in no queue.
So whichever request the server first accepts can be the retry. It makes the very change that the live program had asked for.

**Tests.** `PendingChangeTest.*IfARestartLosesItsReply`, `RefusalIsStoredUntilItsSlotIsReusedOrFree` and `ArrivalOrderTest`.
