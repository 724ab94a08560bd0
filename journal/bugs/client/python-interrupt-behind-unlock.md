# Ctrl-C did not end `File.lock`

**Found by.** An independent model tester of the library.

**Symptom.** While the server was down, `KeyboardInterrupt` never left the call.

**Cause.** Its handler unlocked the owner, which queued behind an unanswered RANGE_GET.

**Fix.** It unlocks only if the request may have succeeded. The library undoes a failed one.

**Tests.** The fault case 4.6 `interrupt_ignored_in_lock`.

**Cost.** None.
