# A killed `rm` got a silent holder revoked

**Found by.** An independent model tester of the mount.

**Symptom.** The holder lost its locks a lease later, although nobody needed them.

**Cause.** The dry run that waits for the recall went on after its caller had exited.

**Fix.** The dry run has a stop token, which the abandoned request triggers.

**Tests.** The fault case 2.10 `killed-rm-revokes-silent-holder`.

**Cost.** None.
