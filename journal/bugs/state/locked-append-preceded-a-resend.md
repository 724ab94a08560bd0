# An append under its own lock preceded a resend (60.13)

**Found by.** A model tester of earlier leads.

**Symptom.** After a crash an append returned offset 4,096, although another client's unstable write had made the size 12,288.

**Cause.** A write under the caller's own lock skips the grace period. An append also reads the size, which no lock protects.

**Fix.** Every append first waits for the clients that may have writes to resend.

**Cost.** After a restart, such an append can wait for an absent client that had a delegation of the file.

**Tests.** `core/locked_append_precedes_resend`.
