# Lock-and-read and write-and-unlock

A record update at the server took four round trips: LOCK, READ, WRITE and LOCKU. The two calls make it two.

| `client_benchmark`, one client, one CPU | Requests | Separate calls | Combined |
|---|---|---|---|
| Lock, read and unlock at the server | 3 and 2 | 87 us | 58 us |
| Lock, durable write and unlock at the server | 3 and 2 | 684 us | 365 us |
| Lock, cached read and unlock, on any CPU | 0 | 283 to 353 ns | 233 to 249 ns |

The first two rows are single runs at a load average of 40, and the sync time varied more than twofold between
runs; trust the request counts. The third row is three runs. It gains by reading the clock once.

READ simply follows LOCK in the compound. The reply is cached for retransmission, which limits it to 30 KiB. A
larger, short or failed read is repeated by itself under the lock.

WRITE followed by LOCKU is wrong as it stands, in two ways:

1. The server would pass the lock on while the write is not durable. After a crash the next holder has acted on a
   value that is gone, and the writer repeats the write without a lock. So LOCKU waits until the compound's
   earlier changes are durable.
2. After a restart the client cannot know whether to reclaim the lock. If it does, it may take the lock from the
   next holder. If it does not, it may write without it. Because of the wait, the write's
   [call record](exactly-once.md) decides: with a record the call is complete, and without one LOCKU has not run.

The lock leaves the client's table when the compound is sent and returns to it if the write fails or has no
record. Keeping it there until the reply does not work: another owner of the same client can be granted the range
first. Every unusual case falls back to the two separate calls, so errors are reported by one code path.
