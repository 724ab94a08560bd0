# Files waited a lease for a clerk that never opened them (2.14)

**Found by.** Earlier work, which documented it as the cost of wildcard records.

**Symptom.** After a crash within 2 s of a handoff, every undelegated file with one writer waited 90 s for an absent
clerk.

**Cause.** A wildcard record (wildcard-records.md) says that its client may hold a lock in any such file. That is the
price of answering an open before its own entry is durable, so no narrowing can remove it.

**Fix.** The server writes no wildcard records and no marks. Every open waits for its own entry. The code that recovers
from them stays, because a crashed 0.3.0 server or a 0.3.0 primary can leave them, and their locks must be reclaimed.

**Failed attempts.** Marking the files that their visitors had left, in 0.3.0, only made the set smaller.

**Tests.** The two fault cases of 2.14, of which one crashes the real 0.3.0. `WildcardRecordTest` now writes 0.3.0's
records itself. Its eleven tests of when a record may be written or used, and their eight mutations, went with that
code; `EveryHandoffWaitsForItsOwnEntry` replaces them. The simulator stalled the disk and cut the power after 30% of the
opens under a wildcard record, and now does so after 1% of all opens while a delegation exists.

**Cost.** Every handoff waits for a log sync; docs/performance.md has the close with it. The metric
`rangefs_wildcard_opens_total` is gone.
