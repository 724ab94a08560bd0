# Smaller faults of the library, from the testers' leads

**Found by.** A model tester, by reading.

**Symptom.** `pthread_cancel` in a call aborted the process. `call_after(kWaitForever)` ran at once, as did any action in a forked
child. Output buffers kept their largest size. A revoked client visited all its files at each reply.

**Cause.** The unwinding met a `noexcept` function; a sum overflowed, and the callback ignored its result; nothing shrank the
buffers; nothing remembered that no file had a lock.

**Fix.** The driver defers cancellation. The delay is clamped, and an error skips the action. Idle buffers above 32 MiB are freed.
The search is repeated only when its result can have changed.

**Cost.** None. Not changed: 512 parked writes can occupy all storage slots, but each is answered after 1 s and then queues behind
the others.

**Tests.** `CallingThreadTest`. The last two have no test.
