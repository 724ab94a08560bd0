# Fair blocking locks over a polling protocol

**Problem.** NFS has no blocking lock: a client polls. With 460 users on a hot record, polling is a
lottery, and a steady stream of readers starves a writer.

**Chosen.** A blocking LOCK is parked for up to 1 s and holds a position in a per-file queue. The
position survives the DENIED reply, so the next poll continues where it was. A waiter that is not
parked when its range becomes free gets CB_NOTIFY_LOCK and 250 ms of priority.

**Strict first-come, first-served was rejected**, because it deadlocks where POSIX locks do not:
A holds file 1 and wants to read file 2; C reads file 2 and wants file 1; a writer queued on file 2
puts A behind C. So a request yields to a *blocked* earlier waiter only for one park timeout, and not
at all if its owner already holds locks on the file. It always yields to an earlier waiter that
could be granted now, which cannot deadlock.

**Non-blocking requests ignore the queue.** F_SETLK must fail only if somebody holds the range.

**Linux never cancels a wait**, so a long reservation would stall the queue for each interrupted
process. 250 ms is the cost of each abandoned waiter.

## Readers on a hot record

With 80% shared locks, 460 clients on one file did half as many pairs as with exclusive locks. Every
shared grant and every unlock looked up the owner of each waiter on that record, under the file's mutex.
Two cases cannot unblock another client: a shared grant to an owner that had no locks, and an unlock of a
range that another reader still covers (apart from that reader's own upgrade). They now examine only that
one client's waiters. Alternating runs: 11,600, 12,400 and 12,700 pairs/s before, and 18,300, 18,500 and
20,100 after, with the p99 down from 302 to 201 ms. The event loops changed in the same comparison; with
exclusive locks only, it showed no gain (25,200 and 23,500).

The first case was wrong, as the independent review found. A first shared lock can block a writer to
which a reader had yielded, and that reader then waited for the next 250 ms check. Such a grant now
examines all waiters. The figures above are from before that fix.
