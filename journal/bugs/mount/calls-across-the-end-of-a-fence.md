# The mount sees neither the start nor the end of a call

Two suspected faults of the fence were reproduced with a proxy that withholds a LOOKUP's reply. Both are now [limits](../../../docs/mount.md#the-fence).

**A call behind a kernel lock.** One process's lookup held a directory's lock, and another's `unlink` waited for it. That process lost its lock and closed the descriptor,
which ended the fence. The `unlink` then succeeded. With the descriptor still open it gave `EIO`.

Its first request arrives after the fence has ended. The mount gets the same requests, and the programs the same results, if the thread is preempted just before its system call,
and that call must succeed. So no program can rely on the failure, and no exact fix exists. On a local disk, a close during that wait also lets the change follow the lock's end.

| Narrowing | Why it was not built |
|---|---|
| Read the calls of all threads from `/proc` at the loss | It misses preempted and untraceable threads. The read can wait for an `execve` that needs the mount, so all changes would wait for a scan without a bound. |
| Wait for the directory's lock, as the mount does for a file's | That needs a second name, and the kernel moves a directory's only entry to it. |

**A repeated call.** A `mkdir` whose LOOKUP was pending at the loss gave `EEXIST`. After the name's removal, the same call with the same registers gave `EIO` once. With another mode it succeeded.

The mount [marks such a call](refused-revalidation-drops-entry.md), and must refuse its change. It then sees a second LOOKUP of the name, and a MKDIR, with the same call in `/proc`. One call sends
those too, when the kernel finds its entry invalid and looks the name up again. One of the two must fail and the other need not, so the mount fails both. It could end each pending call
at its LOOKUP instead, but on Linux 6.12 only with `ENOMEM` or `EINTR`: a wrong error for every such call, to avoid a rare `EIO`.
