# A repeated witness report was acknowledged without a commit (60.2)

**Found by.** A model tester of recovery.

**Symptom.** After two failovers, a second client got a visitor's lock 11 s after its grant, while the visitor had 70 s of its
lease left.

**Cause.** The first report restored the entry and waited for the log. The witness timed out and reported again. That report
restored nothing, so it waited for nothing, and the witness forgot an entry that the next failover lost.

**Fix.** Every report of an entry that the inherited log lacks waits for the end of the log, whoever restored the entry. That
needs no position in the `Recovery`.

**Cost.** A repeated report waits for one commit.

**Tests.** `group/repeated_witness_report_is_not_durable`, `GroupWitnessScenario.ARepeatedReportOutlastsASecondPowerLoss`, and
`WITHOUT_DURABLE_REPEATED_REPORT` in `spec/witness.pml`, which had no lost reply of a report.
