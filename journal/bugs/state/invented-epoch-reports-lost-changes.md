# An invented epoch makes `health` report lost changes (open)

**Found by** a model tester, with random compounds (90.4).

**Symptom.** One CHECK_EPOCH with an epoch that never ran, even from a read-only client, makes `health` fail with "the store lacks acknowledged changes" until a restart.
The library sends only epochs that it has received. No data or lock is affected.

**Cause.** The server counts every diverged point as a rollback. A store that was rolled back has no record of what it lost, so the client's word is the only evidence.

**Options.** None was built.

| Option | Why not |
|---|---|
| A MAC in the epoch's random value | The client could still name a real epoch with too high a position. The epochs of 0.5.0 have no MAC. |
| A MAC on the durable position of every reply | Exact, but a new protocol, and the reports of 0.5.0's clients would have to be ignored. |
| Count only several reports, or those of clients that may write | A real loss that one reader has seen would be silent, which is worse than a false alarm. |

**Test.** `wire/invented_epoch_reports_lost_changes`, an expected failure.
