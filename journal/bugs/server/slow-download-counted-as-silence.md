# A client that read over a slow link lost its lock (70.2)

**Found by.** A model tester of the core's limits.

**Symptom.** A lock holder read 8 MiB over a link that carried 1 MiB in two leases. Its renewal lay unread in the server's socket, and
another client got its lock.

**Cause.** Input pauses above 256 KiB of unsent replies, and that pause counted as the client's silence although it was reading.

**Fix.** If the peer has acknowledged 4 KiB of output and as much is still queued in the kernel, its lease is extended and the
connection is not stalled. The count is of acknowledged bytes (`SIOCOUTQ`), because `send` accepts data only in large steps. The backlog
is required because the kernel of a stopped client acknowledges callbacks too.

**Cost.** One `ioctl` twice a second for a connection that sends. A client that stops during a download keeps its lease until its
kernel's receive buffer is full. The library does not size its reads by the link's rate, so its own lease deadline still passes during
such a download, and its local locks wait for the renewal's reply.

**Test.** `core/slow_reader_loses_lock`.
