# Speed of the client library

All figures here are from a 32-core virtual machine that was running other jobs (load average 30 to
70), so only the ratios within one table mean much. Variants ran alternately.

## How a blocking call waits

After a recall, 3,000 processes make synchronous lock calls on the cores that they share with the
server. Waking a thread costs about as much as the rest of the call. But some thread must also watch
the socket while the application is idle, to answer a recall.

| Option | System calls and wakeups per call |
|---|---|
| A background thread reads every reply and wakes the caller | 5, and two wakeups |
| The socket is in two epoll sets with `EPOLLEXCLUSIVE`, the caller's first. The kernel wakes the background thread only if no caller waits (chosen) | 3, and one wakeup |
| The caller blocks in `recv`; recalls would need a second connection | 2, and one wakeup |

Commit `21b1589` has all three, the last without its second connection, as a lower bound. Lock pairs per
second, with 200 processes confined to 4 cores so that the clients are the bottleneck
(`workloads/lock-pairs.toml`):

| Option | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Background thread | 39,400 | 30,900 | 46,000 | 36,400 |
| Exclusive epoll | 69,800 | 57,000 | 82,600 | 66,400 |
| Bare `recv` | 57,500 | 58,100 | 69,500 | 50,300 |

Exclusive epoll is 1.8 times the background thread in every run. The bare `recv` was expected to gain
another 10%. It did use less CPU with a single process in four of five runs, but under saturation it
gained nothing, so doubling the server's connections for it was not worth it.

What remains is the kernel. In a profile of one process calling the server, `send` is 47% and
scheduling 37%; all user-space code is 9%. In a close at 15% of full size, the library's background
threads are 4% of all samples.

## Local locks

The budget is 100 ns for a lock and an unlock, of which the clock for the lease check takes 29 ns. The
mutex around the core would add two atomic operations per call and make threads on different files
contend. So each file's table has a three-state flag: the core owns it, it is free, or a thread is using
it. A call is one compare-and-swap and one store, and the core takes the table back before any change
of state. A pair takes 60 ns on an empty file and 77 ns with four other locks, and four threads on
their own files each use the same 76 ns of CPU.

## Other changes

| Change | Before | After |
|---|---|---|
| Complete a large record in the receive buffer, instead of in a string that grows and is freed each time. Client CPU per 1 MiB read, three runs | 375, 268, 338 us | 187, 178, 137 us |
| Keep lock calls in flight out of the list that scheduling scans. Client CPU for 10,000 pending locks and unlocks on one file, one run | 224 ms | 95 ms, the same per call as with 100 |
| Cache reads under a delegation. One 4 KiB read, one run | 22 us | 0.17 us |

## What did not work

A profile of the mount showed threads sleeping on the driver's mutex, which is held for a microsecond
or two. Spinning 100 times first (commit `5c4a875`) looked free. With 16 threads locking at the server
through one client, a pair took 66, 66, 69, 60 and 77 us, against 72, 53, 66, 57 and 67 us without. The
likely cause is that the holder is often preempted on a busy machine, and then spinning only burns the
core. It was removed.

## Wakeups and packets in the close

In a profile of a fifth of the close, the library's thread spent 47% in user code, 16% in `epoll_wait` and being scheduled, 21% on
the socket and 4% in page faults. The clerks' threads were similar. No function of the library had 2%: each process wakes with
cold caches, so the cost follows the number of wakeups. Counts for `close.toml --scale 0.05`, 9 s, one run each:

| Change | Before | After |
|---|---|---|
| Cancel the deadlock detector's timer with the last lock call, and postpone a timer that is about to fire for nothing. Times that the library's thread set its timer, which it does after each expiry | 3,062 | 932 |
| The same. All wakeups of that thread | 20,367 | 17,964 |
| `TCP_QUICKACK` off before an open or lock on an idle connection, so that the next call carries the acknowledgement. Segments without data; it takes 1,960 system calls | 26,342 | 25,144 |
| Not adopted: the same before every call. It takes 8,970 system calls and 5,100 more kernel timers | 26,511 | 24,030 |

The other acknowledgements follow a lone reply. TCP must send them within 0.2 s, and the next call is later.

Not built:

- **Fewer probes.** An idle client with an open file must notice a failover, because the file stays in grace until it reclaims. TCP
  keepalive needs 2 s and misses a paused server. A heartbeat from the server saves one packet of three. Only a standby that tells
  its clients of a takeover would remove the probes, at the price of a connection to every member.
- **An epoll set for each blocked caller.** A second caller of one client is woken by the first, which makes two wakeups. That was a
  fifth of the clerks' waits on an overloaded machine, and it would cost two descriptors a thread.

## Slow links

With several addresses the client leaves a server that is silent for 1.4 s, and only whole records counted. A READ
of 1 MiB at 4 Mbit/s takes 2 s, so it was dropped and repeated for ever: the timeout doubled, but the reply to the
probe reset it. Now any received byte counts. For a large WRITE nothing is received, so the client asks TCP whether
its backlog is being acknowledged. A proxy that buffers the whole request hides that too; there the doubled timeout
stays in force while a write is in flight, and the write completes after a reconnect or two.
