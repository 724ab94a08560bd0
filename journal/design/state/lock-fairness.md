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

## One second of yielding still starved a writer

Four readers that each held a record for 1.5 s, staggered, kept a writer out for ever: each yielded for 1 s
and then passed. An unbounded yield is the strict order that was rejected above. Times are virtual.

| A reader yields for | Writer's wait, 1.5 s holds | 20 s holds |
|---|---|---|
| 1 s | Starved | Starved |
| As long as the writer has waited | 4.55 s | Over 120 s |
| Until the writer's age is 1, 2, 4, ... s (**chosen**) | Under 4.5 s; 3.5 s on real processes | Under 60 s |

The second looked sufficient, because the yield eventually exceeds any hold. But each reader has its own
deadline, so they stay staggered and one of them is nearly always inside. With common deadlines they pass
together, and leave together.

The same test found two more ways to starve a writer.

- Readers that held any other lock on the file never yielded. Now they do once the writer has waited for 1 s,
  unless somebody waits for a lock of theirs, which is the only way to close a cycle on that file.
- Linux does not poll after NFS4ERR_DENIED, so its priority lapsed after 250 ms. When another request yields to
  such a waiter, the server now sends it CB_NOTIFY_LOCK. A live one polls and keeps its priority; an abandoned one
  costs the reader half a second, once.

## Unbounded doubling stalled a whole file

A held one record, B had waited 8.5 s for the whole file, and C asked for a free record: C waited 7.5 s, and an hour
later would have waited an hour. The yield gained B nothing, because A's lock was not going away.

| Option | Result |
|---|---|
| Cap the interval at 2 s | Readers with 20 s holds starve a writer again. C also gets only one lock every 2 s for as long as A stays, where a desktop needs 400. |
| No yield for free bytes | Any two busy desktops starve a request for the whole file. |
| **Cap it, and stop yielding once one lock has blocked the waiter for a whole interval** | C waits only during B's first 2 s. The cap is 32 s for a reader that joins other readers, since it prolongs the very lock that blocks the waiter. |

The lock table has no times, so each waiter remembers one lock that blocks it, and since when. The cost: staggered
locks of over 2 s on different records can starve a whole-file request, as they do on a local disk.
