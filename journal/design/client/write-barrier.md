# One barrier between a lock and the writes that it guards

**Problem.** A lock in one replica group can guard a file in another. SET_DEADLINE covered only the lock that
ends with its lease. In three other cases the old holder's write landed on top of the next holder's: a proof of
death, a shutdown, and a local unlock after the lease had been lost, which made the client drop the deadline.
Listing every way in which a lock ends gave more: any unlock, downgrade or close while the write is incomplete, and
the CLOSEs of a fenced client. One group was not safe either. It only looked so because one connection keeps the
order, until the write is parked behind a recall.

## Where to wait

| Option | Result |
|---|---|
| Unlock locally at once, and hold back the return of the delegation, as for commits | Not built. A released lock is not reclaimed, so RECLAIM_COMPLETE would wait for a write that waits for this lease. Two clients whose writes each need the other's return also deadlock. |
| Hold the release in the file's lock queue (**chosen**) | The lock stays in the table, so handoffs and reclaims need no change. No write waits for a lock, so there is no cycle. |

Past the lease deadline the write cannot complete, and the unlock would block for the whole partition. A local
unlock then returns at once, and the lock stays in the table.

## Which writes

A write names no lock. Waiting for all of them would let one thread's write to a failed group, or to a stopped
holder's file, stall every unlock of its process, and on the mount those of all 60 jobs. So a write under an
exclusive lock in its own file delays only that lock, which leaves record updates independent. The callers of the
mount wait for their own writes. The remaining writes delay every lock that they are not known to be concurrent
with. The fast path pays one relaxed load and one comparison, and no request is added.

A fenced client no longer knows which lock guarded what. It releases nothing until its writes in flight are answered
or past their deadline. That replaced a counter of CLOSEs, which covered only RECLAIM_COMPLETE in one group.

Renames and removals pass the barrier too, because a program that saves by rename replaces the whole file.

## Proof of death

| Option | Why not |
|---|---|
| No early release in a cluster | A killed job would again cost its successor 90 s. |
| Fence the process in every group that the root lists | The list omits volumes below private directories, and any failed group would block every release. |
| The process lists its groups in its instance file (**chosen**) | |

The successor fences the process in those groups, whether or not they still have its connection, and only then
releases it in each. With one group that is still one request. Version 0.2.0 kept no list, so a server in a cluster now
ignores RELEASE_DEAD.

## Resends

A refused resend dropped the write and kept an error for the next `commit`, so an unlock succeeded. Every failed
commit or resend now ends in the fence for a lost lock. A resend also set the file's times to the time of the restart.
An unstable WRITE is now followed by a GETATTR in its compound, and the resend carries those values. The change
attribute is a log position, so the server also knows whether the writes survived. It then writes nothing, and a
restart with a read-only rule or a full disk fences only the clients that did lose a write.
