# A reconnection aborted a process at its thread limit

**Found by.** An independent model tester of the library.

**Symptom.** SIGABRT after a server restart.

**Cause.** `std::thread` threw, and nothing caught the exception.

**Fix.** `start_thread` returns the error. A connection fails with it, a reconnection reports it and tries
again every 100 ms, and deadlock detection starts at the next long wait.

**Tests.** The fault case 4.7 `abort_at_thread_limit`.

**Second fix.** A process that stayed at its limit still lost its locks. Now the background thread connects when no thread can
be started, for 0.5 s at a time (`library/thread_limit_prevents_reclaim`). A spare thread would have doubled the threads of
every client.

**Cost.** At the limit, renewals and recalls of other replica groups wait for each attempt.

**A mount at its limit.** With a preloaded `pthread_create` that fails, the mount of 0.4.0 ended at its first refresh of a size. The current one (`ThreadLimitTest`) gave the right size
after each of 200 locks and appends by another mount, with 608 refused threads.
