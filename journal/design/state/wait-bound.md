# One lease for the whole call

**Problem.** The server bounded each recall, not each call. In one of a million simulated schedules (seed 1500205726 at
92db123) a non-blocking lock returned after 7.8 s with a lease of 4 s. It was queued behind its owner's unlock, which waited for
a write, which waited for a recall in another file. Only then did its own recall begin.

Reading found more of the kind:

| Call | Its successive recalls |
|---|---|
| A rename | The source, then the target |
| An open with a lock and a truncation | The lock's range, then the rest |
| A compound with several locks, such as a downgrade with gaps | One for each lock |
| A shared lock through the mount | The write-back of mapped pages, then the lock |

Several holders of shared ranges were not a case: they are recalled together, and none gets ranges again meanwhile.

| Option | Result |
|---|---|
| Start every recall that a call may need at once | Done for a rename, which then succeeds. In general the client would have to predict its steps, and would recall, and perhaps revoke, for steps that it never takes. |
| A timer in the client | It cannot tell a recall from the other causes of NFS4ERR_DELAY, does not know the server's margins, and does nothing for other clients. |
| **The client reports the call's age, and the server ends the wait** | Chosen. Only a call older than 20 ms carries the extra operation. For other clients the server carries the age from one retry to the next. |

A call that has used up its lease still gives the next holder 1% of a lease. Otherwise every lock behind a revocation would fail,
although its own holder answers in a millisecond. The age starts again after a denial, a grace period or a reconnection, since
those waits are not for a recall.

## The simulator's check

It allowed a lease plus 1.5 s, with leases of 4 to 8 s. Now it allows the documented margins, the schedule's own latencies, and the
parking time only if the server did owe a reply to a client with a fault. With the shortest latencies that is 0.3 s. It also checks unlocks that
nobody waits for, and opens with a non-blocking lock.

The stricter check first reported one schedule in 8,000, wrongly: it had missed the reply that the server owed to a killed process.

Successive recalls stay rare in random schedules. Without either half of the fix, 8,000 seeds passed, so both mutations have directed tests.

Not covered: the kernel gives the mount a large write, or a write-back of several pages, as separate requests. Each has its own bound.
