# A repeated `fchmod` undid another client's later one (4.21)

**Found by.** An independent model tester of the core.

**Symptom.** `fchmod(0666)` on one mount and then `chmod(0600)` on another both succeeded across a server crash. The
mode ended as 0666.

**Cause.** The mount [acknowledged a delegated file's change when it was visible](../../design/mount/mount-bulk-tools.md). The
delegation's return did not wait for that SETATTR, which the library repeated after the other client's.

**Fix.** That optimization is gone: every change of attributes is stable when it returns.

**Test.** `core/repeated_chmod_undoes_later_chmod`.

**Cost.** By the earlier counts, `cp -a` waits for three syncs for each file instead of one. It was not measured
again.
