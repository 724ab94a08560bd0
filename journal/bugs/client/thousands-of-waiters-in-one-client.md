# Thousands of waiters for one record stalled their client (61.14)

**Found by.** A model tester.

**Symptom.** 6,000 waiters got 213 to 405 grants in 40 s, with the library's thread at 100%.

**Cause.** Each waiter polled, and each reply visited all of them.

**Fix.** Once a file has 256 calls, blocking locks of one range and kind form a group with 256 active ones. The others are in a
list that nothing visits, and each starts when an active one ends. An owner with a lock in the range or another call is never
deferred, because it could be what blocks the active ones. 6,000 waiters now take 0.4 s of CPU time, and 60,000 take 5.4 s.

**Cost.** Beyond 512 waiters of one client for one range, other clients' waiters can pass. Waiters for thousands of different
ranges of one file still each poll.

**Tests.** `library/thousands_of_waiters_stall_their_client`, `WaitGroupTest`.
