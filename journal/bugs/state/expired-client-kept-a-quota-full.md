# A killed job's unlinked file kept a quota full for two weeks (41.3)

- **Found by:** An independent tester of quotas.
- **Symptom:** An empty tree refused every write.
- **Cause:** An expired client keeps its state until another conflicts with it, and nobody can conflict on a file without a name.
- **Fix:** A quota's refusal is such a conflict. The store indexes the orphans of each quota. If all holders of one have expired, they are revoked, and the request
  gets `NFS4ERR_DELAY` and succeeds when it is repeated. It still counts as one refusal, and a concurrent request can still get `EDQUOT`. State: fixed.
- **Rejected:** Not counting such files would let a job that crashes again and again fill the disk past its quota. Revoking at expiry would cost a sleeping laptop its locks for nothing.
- **Tests:** `operator/killed_job_keeps_quota`, `operator/full_quota_harms_nothing --scenario orphans`, `QuotaTest.OnlyTheOrphansOfARefusingQuotaAreBlocking`.
