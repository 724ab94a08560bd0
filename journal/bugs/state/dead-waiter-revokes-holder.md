# A killed waiter's request revoked a silent holder (2.10)

**Found by.** An independent model tester of the core.

**Symptom.** A suspended holder lost its lock 28 s after its only competitor was killed.

**Cause.** A waiter keeps its position for 35 s between polls, and the timer of the file revoked expired blockers for
it.

**Fix.** Only a parked request revokes. Any other waiter gets one CB_NOTIFY_LOCK, and its next request revokes.

**Tests.** `WaiterRevokesASilentHolderOnlyByAskingAgain`, `core/dead_waiter_revokes_holder`.

**Cost.** One round trip more for a waiter that is not parked.
