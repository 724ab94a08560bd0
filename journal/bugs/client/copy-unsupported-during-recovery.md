# `copy_async` gave `EOPNOTSUPP` during a recovery (61.16)

**Found by.** A model tester.

**Symptom.** 36 to 37 calls failed at each restart, with a round trip of 40 ms.

**Cause.** The call tested the server's features, which a new session cleared until its negotiation. `confirm_entry_async`,
`confirm_size_async` and `no_wait` read them at the call too.

**Fix.** The copy tests them when it is encoded, and a session keeps the previous features until the negotiation ends.

**Cost.** None.

**Tests.** `library/copy_is_unsupported_during_recovery`.
