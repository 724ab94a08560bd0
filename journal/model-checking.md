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
