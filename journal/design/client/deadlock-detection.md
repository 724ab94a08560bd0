# Deadlock detection

**Problem.** Two programs that waited for each other's locks hung for ever. A local file system reports
`EDEADLK`.

**The server's lock table is not enough.** The usual detector follows waiters to holders in one table. Here
that table lacks the locks and waiters under a delegation, the other half of a cycle that spans two replica
groups, and the fact that decides everything: whether a holder can still run. A lock owner is not a thread.
FUSE does not mark open file description locks, each Python `Lock` is its own owner, and one process can have
one thread waiting while another is about to unlock. Linux has false reports for that reason. A false
`EDEADLK` breaks a correct program, while a missed one leaves things as they were, so every doubt resolves to
"no deadlock".

| Option | Why not |
|---|---|
| The server follows lock owners | See above. |
| Recall the delegation when a local waiter blocks | Every local wait would cost a handoff, and the other two gaps remain. |
| Clients pass probes along the edges | Needs a callback, and a rule for stale probes in each client. |
| Follow the one holder that NFS4ERR_DENIED names | Misses a cycle through the second of two readers. |

**Chosen.** Nothing happens for 0.4 s. Then a thread in the waiting client checks in `/proc` that every
thread of the process waits. It asks the file's server for the holders (LIST_BLOCKERS), adds the local ones
from its own table, and sends the edges to the client's first group (REPORT_WAITS), which all clients of a
namespace share. The server's `WaitGraph` knows nothing about locks.

- A request needs *all* its blockers to release, and a process runs when *any* of its requests is granted. The
  deadlocked set is the greatest fixed point of that rule.
- Reports are snapshots from different times. A cycle counts only when each member has repeated an equal
  report after the last one joined, which proves one instant at which all of them waited. A report includes the
  threads' context switch counts, so a process that ran in between differs.
- The member that began to wait last fails, as on Linux. Its report is erased at once, so only one does.
- A wait with a timeout is never part of a deadlock. The manual recommended timeouts against deadlocks, and
  those programs expect `kTimedOut`.

**Which threads count as waiting.** Counting only threads inside a lock call would miss the commonest threaded
program, whose main thread joins its workers. A thread also counts if it is in a futex wait without a timeout
on private memory, since only a sibling can wake it. The first version tested `FUTEX_PRIVATE_FLAG`, but
`pthread_join` and `std::future` do not set it; the address is now looked up in the process's mappings. Python
waits in 50 ms slices to handle signals, so the C API has a call that declares such a loop.

**A false report.** The detector lists the calls first and reads `/proc` afterwards. A thread that wrote in a loop was
between two calls during the first step and in the library's `epoll_wait` during the second, which counts as waiting and
has no switch count. Each driver now counts the application's calls. Those in progress must all be lock waits, and the
number started is part of the report, so two equal reports prove that no call began between them. The first test did not
reproduce it: its waiter used the blocking call and so owned the epoll set, which left the writer in a futex. The C++ test
failed in one of four runs of the old code, and the Python test in three of four.

A process with a thread that sleeps on a timer, such as a JVM, is never reported. Neither is a cycle through a
kernel NFS client, which does not say which process holds a lock.

**Measured** with Python programs that each hold one file and wait for the next, five runs on a machine with a load
of 35 to 50 on 32 cores: from the last request to the error, a median of 1.0 s (worst 1.4 s) for a cycle of two,
and 1.4 s (worst 1.9 s) for a cycle of 50. Exactly one process failed in each run.
