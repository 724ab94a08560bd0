# A reconnection aborted a process at its thread limit

**Found by.** An independent model tester of the library.

**Symptom.** SIGABRT after a server restart.

**Cause.** `std::thread` threw, and nothing caught the exception.

**Fix.** `start_thread` returns the error. A connection fails with it, a reconnection reports it and tries
again every 100 ms, and deadlock detection starts at the next long wait.

**Tests.** The fault case 4.7 `abort_at_thread_limit`.

**Cost.** None. A process that stays at its limit for a lease can still lose its locks, and is told so.
