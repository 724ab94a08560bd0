# A crash undid an acknowledged deallocation (60.7)

**Found by.** A model tester of the design.

**Symptom.** A deallocation past the end of the file succeeded at once while the truncation that had moved that end waited for the
log. After a crash the 4,096 old bytes were back.

**Cause.** The operation changed nothing, so it waited for nothing, although its result depended on the size.

**Fix.** A reply waits by default for the last change of its file. See
[replies-wait-by-default](../../design/state/replies-wait-by-default.md).

**Cost.** Such a call waits for one commit.

**Tests.** `core/crash_undoes_acknowledged_deallocation`, `ServerScenario.ADeallocationSurvivesTheLossOfAnEarlierTruncation`,
`UncommittedReadTest.ADeallocationPastTheEndWaitsForTheTruncation`.
