# Model checking

## Problem

The simulator samples schedules; it cannot say that a safeguard is sufficient, only that no sample
broke it. Two small Spin models answer that exhaustively for the protocol's design. A model that
passes proves little unless it can fail, so `spec/check` also builds each model without each
safeguard and requires a counterexample.

## Time

Clocks would make the state space infinite. The delegation model has one event instead: "a full
lease passes without a message from this client". It ends the client's deadline, marks its request
in flight as old, and expires its lease at the server, all at once. That is the least favourable
case that the deadline rule allows, and it still separates a deadline taken from the send time
(holds) from one taken from the reply time (fails).

## What made the models checkable

| Version | Result |
|---|---|
| Delegation: both clients fall silent and write, at most 2 crashes | breadth-first search not finished after 100 s |
| Only client 0 falls silent and writes; crashes unbounded | 571,651 states, 3 s |
| The same with `-DBOTH_SILENT` | 3,499,747 states, holds; too slow for every test run |
| Failover: a pending compare-and-swap per replica as state | not finished after 60 s |
| The compare-and-swap as one step that may be delayed | 536,680 states; 1,876,466 with `-DMAX_VERSION=4` |

Removing the bound on crashes made the model smaller and stronger: the counter was state too.

The first counterexample was the property's fault. A LOCK reply that arrives after the client's
deadline had been counted as a hold. A hold now needs a valid deadline, in the simulator too.

## Removed safeguards

All 16 removals from `delegation.pml` and all 9 from `failover.pml` give a counterexample. Three
results were not the expected ones:

- Without referring calls, exclusion still holds. The client rejects the early recall, and the
  server sends it again. Exclusion rests on "a recall error never ends a delegation"
  (`WITHOUT_RETENTION_ON_RECALL_ERROR`), and completion on the retry (`WITHOUT_RECALL_RETRY`).
  Referring calls save a retry, so the model and the simulator check them with their own assertion.
- If a client keeps granting local locks during a return, the first failure is liveness, not
  exclusion: it transfers new locks forever and never returns the delegation.
- A revocation that is not durable first shows as a lock lost by the *successor*, whose reclaim
  meets the revoked client's.

In the failover model a claim does not wait for the candidate's lease promise; only promotion does.
The model holds, so the same wait in `plan_claim` serves availability, and the one in `may_promote`
is the safeguard.

## Range delegations

| Version of `ranges.pml` | States |
|---|---|
| Two symmetric clients with all messages | 1.5 million at depth 17 of about 40; abandoned |
| One holder with all messages and a visitor whose calls are atomic, two records, no data | 3,174,428 |
| The same with reads and writes | Not finished in 200 s |
| Either two records, or one record with data (chosen) | 3,611,836 |

The races of this protocol are between one client's own messages, so the visitor needs none. Letting a
recall arrive at any time costs no state, and covers early, late and repeated recalls.

The model was written from a one-page description before the code existed. It holds only with two
rules that the description lacked:

- A lock request must recall its sender's own ranges whatever the modes. Otherwise a shared lock that
  spans a hole stays at the server inside a shared range, and a local unlock leaks it.
- A version that a crash can undo must not validate a cache. The model delays the list of changes
  until the last write is durable. The product instead lists the whole file for a version that was
  lost, which costs no wait.

All 24 removals give a counterexample. Clipping a transfer to the bytes that the client still holds
does not: no lock call runs between two attempts, so a repeated transfer changes nothing.

Liveness is not checked. A grant can overtake the reply to a recall any number of times, so a recall
completes only with probability 1. The simulator checks that every call ends.
