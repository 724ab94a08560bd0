# The time from a new primary to its clients' first lock

**Problem.** After a failover a client needed three serial round trips for its reclaim: opens, locks and RECLAIM_COMPLETE. Before the first of them,
the new primary allocated the state of every recorded file on one thread.

**One compound.** Each OPEN is followed by its locks, which use the current stateid. SAVEFH and RESTOREFH bring the open's stateid back for each further
owner. RECLAIM_COMPLETE ends the compound if nothing else remains. A refusal stops the compound before that, and the client continues as before, so the
server is unchanged, and 0.4.0's serves it too. It relies on the server granting every reclaimed delegation and naming the granting call in each recall,
so other servers get the three steps. Its effect on the p99 was not measured by itself.

**Loading the records** (`core_benchmark --benchmark_filter=start` with jemalloc; 3,000 clients and 39,000 files; a saturated host):

| Version | ms |
|---|---|
| A FileState for each record | 71, 71, 68 |
| A counter for each file; the event loops create the state at its first use | 49, 42, 45 |
| The extents in an `absl::InlinedVector`, because each move of a `small_vector` called `memmove` | 21, 20, 20 |

Keeping that index on the standbys would remove the rest. It is not built.

**Not built: resolving files one by one, and reclaiming on demand.** Both let a client's first request overtake the reclaim of its other files.
A desktop has 13 files, at 3.5 us each beside 230 us for its session, and they now fit the one compound that such a request would need anyway.
The batches of a client with thousands of files run concurrently, and until they end it blocks only its [bounds](reclaim-bounds.md). The gain would be
a fifth of the reclaim's CPU time, by that calculation, for a callback, a digest of the record, and refusals that arrive after the client has resumed.

## At full size

[The timeline](../../measurements/failover-at-full-size.md) of the full close showed that neither the reclaim's CPU time nor its round trips were the limit.

**The registry mutex.** Each returning client took it six times, and held it for about 21 us in all: ten lookups of its owner in trees of strings, and the
allocation of a client and a session with three calls for random bytes. A waiter slept, and its wake-up in a virtual machine cost more than the section, so a
client took 55 us of serial time. The tables are now hashed, the allocations precede the mutex, and a waiter spins. Sessions went from 18,000 to 55,000 a second.
Sharding the registry by owner was not needed for that, and its invariants span owners, client IDs and hosts.

**Ranges.** They are not reclaimed, so a desktop asked for them at its next lock in each of its three or four shared files: serial round trips of 45 ms
each, on an overloaded server. It now sends all those requests in the write that follows its reclaim. Reclaiming ranges would also keep them usable during the reclaim.
But the desktops that set the p99 are blocked in a write by then, and their requests for ranges travel with that write. So it would change the protocol for no gain in the p99.

**Caches.** A client discarded the cache of each file with an unanswered write: about 40 records of most desktops after a silent failure.
It now does so only if [a read overlapped the write](../../bugs/client/cache-keeps-hole-of-undone-write.md).

**Loading.** The store sorted 40,000 rows through a tree, only to list them. Sorting their 3,000 parents takes the benchmark above from 31 to 21 ms on a saturated host.

**What remains** after a kill is 40 ms until the successor serves, and then CPU time on both sides. A profile with a third of the clients gives about 250 us for each
on the server and 330 us in the client, half of the latter in the kernel. For 3,500 clients that is 80 ms on 11 cores, beside the storm, which needs 8 of them.

| Not built | Estimated gain | Why not |
|---|---|---|
| The reclaim in the compound of RESUME_SESSION | 15% of that CPU time | If its reply is lost, the client has no session in which to ask again, and a second reclaim is refused. FIND_CALL also decides which locks to reclaim. |
| Reclaim on demand, with CB_RECLAIM_FILE | At most 30 ms | The files are a third of the server's time, and the storm demands half of them within a second. |
| The old primary hands its state over | The same third, at a switchover | Clients still need new sessions, and must reconcile each request in flight. It would be a second recovery path. |
| Loading the records on several threads | 12 ms | The core has no threads. |
| Identifying a local client's user while its connection is idle | 8 ms | |
| Priority for a mount's connection | Up to 140 ms of the handoff p99 | A mount's handoff takes several round trips, each behind the backlog of its loop. But any client could claim to be a mount. |
