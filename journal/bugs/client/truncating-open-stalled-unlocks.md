# A waiting truncating open stalled the unlocks of all files (61.10)

**Found by.** A model tester.

**Symptom.** In Python, a release waited 89.6 s for another thread's `open(path, "w+")`.

**Cause.** Python's open is asynchronous, so any lock might guard it. Also, the truncation is a later step of the open, and so
counted as asynchronous in a blocking C++ call too.

**Fix.** Python passes `RANGEFS_OPEN_CALLER_WAITS`. An open remembers that its caller is blocked, for its later steps and across
referrals.

**Tried first.** The flag alone. The script still failed, which showed the second cause.

**Cost.** A new flag in the C API.

**Tests.** `library/python_truncating_open_stalls_unlocks`.

## With signal handlers

The fix of 75.6 withheld the flag on the main thread of a program with handlers, because a handler may release the guard. Another thread's
release then waited 9.7 s at a lease of 10 s.

**Fix.** Python always passes the flag, and keeps its promise itself: a release or close on a thread whose open is pending first waits for that
open. That also covers a finalizer that runs during the wait. `may_run_custom_handler` is deleted.

**Not chosen.** A thread ID in each pending change of the library. A close and `write_and_unlock` end their locks in later steps on other
threads, so each would have had to carry that ID, and the fast path would have had to read it.

**Cost.** One test of an empty dictionary in each release.

**Tests.** The same script with `--signal-handler`, and `core/signal_handler_unlock_overtakes_truncation`, also with `--close` and `--write`.
