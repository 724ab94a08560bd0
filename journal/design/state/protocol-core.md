# The protocol core: threads, waiting and time

**Problem.** One piece of code has to run on many event loops, inside a single-threaded simulator,
and again on a standby that becomes primary. It must never block: a recall storm parks 20,000
requests, and the returns that end their waits arrive on the same threads.

## Waiting: run the operation again

Options considered for an operation that must wait (recall, grace, lock, disk read, full buffer):

1. Coroutines. They read well, but every `co_await` is a place where the checks made before it may
   have become false, and each would need its own revalidation.
2. Continuations per wait reason. Five kinds of saved state.
3. **Chosen:** the operation changes nothing, returns `kSuspended`, and later runs again from its
   first line. Revalidation is not a separate code path, and a spurious wake-up is harmless, so
   timers need no cancellation. The cost is decoding the arguments twice.

The waker runs the woken request on its own thread, after releasing its mutexes. A handoff then has
one cross-thread step (the reply) instead of two (the wake-up and the reply).

## Durability: execute first, hold the reply

A request executes against memory and collects the highest log position that it depends on. Only its
reply waits. The log is ordered, so a later writer that saw an undurable change is durable after it.

Revocation uses one server-wide barrier position instead of one per file. A per-file barrier would
have to outlive the file's state, and revocations are rare; the cost is that every reply in the one
sync after a revocation waits for it.

## Stateids name their file

`other` is 48 bits of file ID and 48 bits of per-client serial. LOCK therefore takes one mutex, the
file's, and no per-client stateid table exists. The serial starts at a random value so that a
stateid from an earlier client ID names nothing.

## Lease time is not wall time

The first sketch compared `now` with each client's last renewal. That revokes every client after
the *server* is paused for a lease: their renewals sit unread in socket buffers, and the first
conflicting request to be read wins. Lease time now advances only with ticks, by at most 100 ms a
tick, and each lease gets those 100 ms extra. Requests read no clock.

We missed the second case of the same kind. A primary without its group lease closes connections
instead of replying, but its ticks went on; the simulator (group seeds 1577 and 2060) showed the
first client back revoking all others. Lease time now also stops while the server may not reply.

## Revocation is per client

Only a full lease of silence or an administrator revokes, and both concern a whole client. Ending
the client ID removes revoked stateids, four status flags and FREE_STATEID recovery from the server.
It also settles a Linux hazard: Linux treats a surviving lock stateid as covering local locks.

Expiry is lazy. An expired client keeps its state until someone conflicts with it, so a laptop that
slept through lunch keeps its locks, and no timer scans clients.

## Cost of a lock request

In a profile of the close, the core's top symbols were cache misses: the store's inode for PUTFH,
then four B-tree nodes. `core_benchmark` reproduces that without sockets, with 3,000 clients and
39,000 files. CPU time for a LOCK and a LOCKU, including the benchmark's own encoding, in three
alternating rounds on a busy machine (the third was disturbed throughout):

| Change, cumulative | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Start | 5.25 us | 4.35 us | 3.76 us |
| PUTFH validates against the file's lock state instead of the inode | 4.03 us | 3.79 us | 5.52 us |
| Holders, opens and lock states in inline sorted arrays | 2.67 us | 2.81 us | 4.34 us |
| The XDR writer's growth path is not inlined | 2.26 us | 2.36 us | 3.56 us |

A request costs over 10 us in the kernel, so we stopped there.

## Faults that the simulator found in the core

A client revoked twice by the administrator before its RECLAIM_COMPLETE left two recovery records
for one owner, and after a restart adopted the wrong one (seed 8029). The predecessor was a pointer
in the successor, which formed a chain. It is now one slot in the owner's record.
