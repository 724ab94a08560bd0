# A program that was killed in a lock wait kept its locks for a second (75.2)

**Found by.** A model tester, who examined the fix of 61.4.

**Symptom.** Its successor's nonblocking lock was refused.

**Cause.** FENCE_DEAD waited for all executing requests, which include parked ones.

**Fix.** A release does not wait for parked requests. Each checks for the revocation when it is woken, and again under the mutexes
of its change.

**Cost.** None.

**Tests.** `core/killed_waiter_keeps_its_locks`, `DeadClientTest.ReleaseEndsTheWaitingRequestsOfEveryClientOfTheProcess`.
