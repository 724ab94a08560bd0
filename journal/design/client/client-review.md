# Review of the client cache, range delegations and the delegation table

The simulator passes tens of thousands of schedules, but it has one thread, a few aligned records and
well-behaved clients. This review read the code for what that leaves out: real threads, large counts,
extreme offsets, eviction, several opens of one file, and clients that misuse the private operations.
Each finding was reproduced before it was fixed. Times are single runs on a loaded 32-core machine.

## Findings

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A committed write was lost. After an empty unstable `append`, an unstable write that ended at the end of the file was not resent after a crash, and `commit` succeeded. | The copies are keyed by end offset. The empty copy overlapped nothing, so it was never erased, and the next insertion with its key failed silently. | Keep no empty copy. | `AnEmptyAppendCostsNoLaterWriteItsResend` |
| Any client could crash the server with a stack overflow. 20,000 parked compounds were enough, and 10,000 were not. | RANGE_GET runs the woken compounds first. In a chain of LOCK, LOCKU, RANGE_GET, each ran inside the previous one. | Deferred work does not nest. The library never parks a RANGE_GET, so its order is unchanged. | `AChainOfWaitersThatRequestRangesDoesNotOverflowTheStack` |
| RANGE_RETURN could split a delegation without bound, outside every limit. | The limit of 256 extents relied on the client answering a recall. | Above 1,024 extents only a return of the whole file is accepted. A correct client stays below 256 plus one message. | `ReturnsCannotFragmentADelegationWithoutBound` |
| One LOCK_TRANSFER held a file's mutex for 1.3 s, and a larger one for longer. | Its work is locks times extents. | At most 262,144 parts. The library sends at most 16,384 locks of 512 owners. | `TheWorkOfOneTransferIsBounded` |
| Each RANGE_GET visited all the locks of the file, up to a million for each client. | No limit. | A file with over 16,384 server locks gets no new ranges. | `AFileWithManyLocksIsNotSearchedForFreeBytes` |
| Asynchronous unlocks that queued behind a range return took 1.1 s for 2,000 and 7.3 s for 4,000, under the client's mutex. | Each call compared every queued unlock with every earlier one. | Search only for an operation that can run: 7 ms and 25 ms. The walk of the queue is still quadratic, 107 ms for 8,000. | `ThousandsOfUnlocksCanWaitForAReturn` |
| With 300,000 local locks, the recall of one locked record took 43 ms. | The recall and the transfer each copied the whole lock table. | `LockTable::list_overlapping_locks`: 0.3 ms. | `MatchesByteModel` checks its results |

One change has no test: a failed write now invalidates its range before the range is served again,
where another thread could have read the old bytes in between.

## Suspicions that proved wrong

| Suspicion | Evidence |
|---|---|
| Eviction, read-ahead or partial blocks serve stale bytes, or the fast paths race with the core. | `RecordStressTest`: five threads of three clients, records of 1,500 bytes, a cache smaller than the file, truncations, holes, broken connections and restarts. 120 runs of about 7,000 calls found nothing, nor did TSan or ASan. With about half of the revalidation removed, one of two runs failed. |
| Offsets near 2^63 and 2^64 overflow in the recall's rounding, the cache or the combined calls. | `LocksAtTheHighestOffsetsAreRecalledAndSurviveAFailedWrite`. |
| The limits of 64 recalled ranges, 256 extents or 512 owners for each transfer lose a lock. | `ThousandsOfConcurrentRecallsLoseNoLocalLock`, and one run with 300,000 locks of 3,000 owners. |
| A client without read permission never gets ranges, because its refused WANT_DELEGATION ends the compound before RANGE_GET. | It got them in a trial: most requests for the file travel with a LOCK. One that does precede RANGE_GET costs 5 s without ranges. |

These were dismissed by reading only:

- A range delegation has no stateid that DELEGRETURN or WRITE could name: `find_state` excludes it.
- The precondition of `add_extent` holds, because the free bytes exclude read delegations too.
- LOCK_TRANSFER and LIST_CHANGES need no access level, but the first takes only delegated bytes in the
  open's mode, and the second needs state on the file and returns no data.
- A write past the end recalls nothing, but a holder of ranges caches neither the size nor such bytes.
- LOCK, WANT_DELEGATION, LIST_CHANGES and a READ of 30 KiB can exceed the cached reply. Only the READ
  fails, and it is repeated under the lock.

## Left as it is

- The client checks its lock limit when a call starts. More than twice the limit of calls, all queued
  at once and then granted locally, would exceed what a transfer accepts. That takes two million
  pending calls with the default limit.

## Reopening after a revocation

The simulator found, in about one of 100,000 group schedules, a client that waited two leases. It had been revoked
without losing a lock, and the session held back all its calls until every file was open again. One of those opens
waited for a silent holder. Now only the requests of the file that is being opened are deferred, through the list that
already defers requests during a resend, and the session has no holds.
