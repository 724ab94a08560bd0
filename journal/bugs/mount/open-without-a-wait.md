# An open with a zero timeout waited without a bound

**Found by.** An independent model tester of the library.

**Symptom.** `open_and_lock(timeout=0)` waited out a grace period, and `open(timeout=0)` an outage.

**Cause.** `kNoWait` became `kWaitForever`, and NFS4ERR_GRACE was always retried.

**Fix.** Both fail with `kRetryLater` in a grace period. An open with `kNoWait` also checks every 2 s that the
client is connected, and fails with `kTimedOut` otherwise.

**Tests.** The fault case 4.6 `zero_timeout_open_waits`.

**Cost.** A program that passed 0 to wait for ever now gets those errors.
