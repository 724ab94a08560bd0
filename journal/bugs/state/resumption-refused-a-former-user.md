# RESUME_SESSION refused a process that had changed its user (60.11)

**Found by.** A model tester of recovery.

**Symptom.** After a long outage of a group, a process that had called `setuid` got EACCES for good, although its record was
reclaimable.

**Cause.** The check for a former user knew EXCHANGE_ID but not RESUME_SESSION. The library took the RPC error as final once its
lease deadline had passed.

**Fix.** The server treats both alike. The library continues with the separate calls after any refusal of RESUME_SESSION, which
also covers a server of 0.5.0.

**Cost.** None.

**Tests.** `group/resumption_refuses_former_user`.
