# A closed file filled a quota again, and a resend was refused (60.12)

**Found by.** A model tester of the core.

**Symptom.** After a crash that lost the CLOSE of a removed file, the resend of an acknowledged write got EDQUOT, and the client
was fenced.

**Cause.** The removed file counted again until its client's RECLAIM_COMPLETE, which follows the resends.

**Fix.** No quota refuses a resend: the write was admitted once. That also covers space that a lost truncation had freed.

**Cost.** After a restart, a client that is reclaiming a file can take its usage above a limit.

**Tests.** `core/closed_orphan_refuses_resend`. `RestartSafetyTest.AQuotaRefusesEveryWriteButAResend` has a resend without
BEGIN_RESEND, which the first version missed.
