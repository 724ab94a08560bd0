# `revoke --pid` could deadlock with an execve (9.16)

**Found by** a model reviewer, by reading.

**Cause.** The revocation read other processes' files in `/proc`, which can wait for an execve, on a task queue that the FLUSH
of that execve needed.

**Fix.** Such tasks have a queue of their own.

**Test.** `mount/process-revocation-blocks-execve`. A first version held an execve at the FLUSH of another mount, but Linux 7.3
did not make the reader wait then. The script therefore blocks the read with a FIFO.

**Cost.** Revocations on one mount run in turn.
