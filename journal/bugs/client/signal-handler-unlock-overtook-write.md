# A signal handler's unlock overtook the write that it interrupted (75.5, 75.6)

**Found by.** A model tester, who examined the fix of 4.6.

**Symptom.** A SIGTERM handler released a lock during a server restart. The interrupted write then overwrote the next holder's.

**Cause.** The fix of 4.6 runs handlers inside a blocking call. The fence assumed that a blocked thread releases nothing, so no
unlock waited for that call. `RANGEFS_OPEN_CALLER_WAITS` had the same gap.

**Fix.** Before the interrupt check, all pending changes count as asynchronous. Python passes that flag on the main thread only if
the program has no handler of its own.

**Cost.** After 2 s of an outage, a Python program's unlocks wait for its main thread's pending change. With its own handlers, a
truncating open on the main thread still delays other threads' unlocks (61.10).

**Tests.** `core/signal_handler_unlock_overtakes_write`, `core/signal_handler_unlock_overtakes_truncation`.
