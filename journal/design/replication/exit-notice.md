# A killed primary does not cost a lease

## Problem

A killed primary cost the close 1.4 s, of which 1 s was the standbys' wait for a lease that nobody could use any more. The
standbys see their connections close at once, but that proves nothing: a firewall produces the same while the primary serves.
Only the primary's own host knows that the process is gone.

The roofline is a switchover: a message, one request to etcd, and the epoch record.

## Options

| Option | Verdict |
|---|---|
| The restarted process releases its predecessor's epoch | A restart takes longer than the lease. It is also wrong for a claim that lands late ([replication-protocol.md](replication-protocol.md)). |
| A parent process that waits for the server | The service manager, the tests and operators would all signal the wrong process. |
| A child with a pidfd or a pipe | Both report the exit only after the kernel has freed the process's memory and, for the pidfd, closed its thousands of sockets. A core dump delays them further. Not built, so not measured. |
| **A child that waits for a robust mutex in shared memory** | Built. The kernel releases the mutex when its thread exits, before any of that. |

## The fence makes it safe, not the proof of death

The mutex shows that one thread has gone. The others may run for a moment, and after a fatal signal's handler they run until the
core dump begins. So the notifier does not rely on death. It sets a flag in the shared memory, which the server checks with
its lease before each reply and each commit, and only then sends the notice. A reply that passed the check earlier is like one that
the network has delayed. The check is one more load of a cache line that never changes.

That also gave the crash case for free: the handler of SIGABRT and SIGSEGV posts a semaphore, and the release precedes the core dump.

The server writes its epoch into the shared memory only once it has served in it. The notice names that epoch and the process, and is
ignored unless both are the current ones in the group's state. A standby passes the release on in its heartbeats, so one notice suffices.

`spec/fast_failover.pml` has a counterexample without the fence, without the check of the epoch, and for an epoch that was only claimed.
The simulator sends, loses and delays notices at each death of a primary.

## Not built

With the fence, the notifier could safely release a primary that is merely stopped, after a much shorter timeout than the lease. That would
make the benchmark's SIGSTOP look good, and do nothing for the silent machine that it stands for.

## Result

See [fast-failover-figures.md](../../measurements/fast-failover-figures.md). The first version gained 110 ms less than it should have: a release
without a successor made every candidate wait a quarter of a lease, as if another were preferred.

## A restart just after the failover

A fault test that kills a member and at once restarts the other two began to hang in 2 runs of 36. The new primary got SIGTERM while its dead
predecessor was still a voter. It handed over and exited, and its successor then had no majority; nor did it after the restart, since a restarted member
does not vote. The first fix delayed the handover until the absent voters had been removed, which left a window for a voter that had just died.
It was replaced: a primary that steps down names its last commit, and a log that reaches it needs no other vote.
