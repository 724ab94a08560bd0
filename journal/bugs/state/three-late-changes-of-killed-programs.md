# Three more ways for a killed program's change to land late (46.6, 46.7)

All three were found by reading. They reproduced with an injected clock and a raw client; none was seen with Linux.

## A crash lost the refusal (46.6, fixed)

The row of an overdue or superseded change was erased before the reply that refused it. After a crash in between, Linux resent the change, and it landed.

The refusal now stays in the row until the host shows that it has the reply: by a new request on that slot, or by a second one on slot 0 that reports the slot as free.
The first one on slot 0 may be older than the refused request. Only a superseded change still needs this; see the last section.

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

## Two identical changes (fixed)

One refusal was counted for each overdue retry. If a live program's identical request used it up, the retry followed and landed.

A WRITE has the host's stateid, a RENAME has none, and a retry has a new xid and slot, so the server cannot tell the two requests apart. This was first filed as a limit,
on the argument that the server must accept a live program's change at some time. That was wrong: no retry outlives the host's last unmount.

Now every identical request fails until DESTROY_CLIENTID or a reboot. The refusal is stored with the client's record, which ends earlier if the client ID expires or the host
misses a grace period. In those two cases the host is fenced. The row's format is unchanged: a count of 2^30 or more is never decremented.

| Other option | Why not |
|---|---|
| Fence the host as soon as a retry is overdue | Exact too, but all its changes would fail, not only one. |
| Refuse for a fixed time, or until a drain | A retry that sleeps has no slot and is in no queue, so neither bounds it. |

**Cost.** After an overdue retry, that host cannot make that exact change until it remounts. Plain use has no overdue retry: Linux retries within 15 s, and the timeout is 20 s.
With a lease under 15 s the timeout is the lease, so a rename that a fault has delayed that long can become overdue although its program lives.

Three unit tests and `wire/killed_kernel_write_is_retried` had required the second identical request to succeed. They now require it to fail.

**A related lead, from reading.** Before a retry is overdue, an identical request is taken for it, and the unlock waits only 300 ms more. That covers a WRITE's
pause of 100 ms, but not a RENAME's of up to 15 s. It takes a live program that makes the same rename without the lock. Not tried: a margin of 15 s for renames.

**Tests.** `PendingChangeTest.*IfARestartLosesItsReply`, `RefusalIsStoredUntilItsSlotIsReusedOrFree`, `ArrivalOrderTest`,
`OverdueRetryFailsAfterIdenticalRequestsUntilTheHostUnmounts` and `OverdueRetryTest`.
