# What the history checker records

**Problem.** The close takes 600,000 locks per second in 3,500 processes, some of them stopped with
SIGSTOP, possibly on several machines. The check must never report a correct run, must not slow the
run down, and must not trust the product.

| Option | Verdict |
|---|---|
| A shared-memory owner word per record, swapped under each lock | Exact and online, but works on one machine only, and leaves nothing to examine afterwards |
| Call and return times, with a linearizability search | Needs four times per hold and a search. Locks need less: a hold certainly exists between the return of lock and the call of unlock |
| Inner intervals, and version chains in the records | Chosen |

Inner intervals cannot give a false report, since scheduling delays only shrink them. Their weakness
is that a lock released at once is about 100 ns long, and rarely intersects anything. Three things
make up for it: 150,000 locks are held for the whole run and probed, during the close and all of
them afterwards; 2% of the short locks are kept until the desktop's next lock; and each update names
its predecessor, so two holders of one record fork its chain whatever the clocks say.

A stopped process can return from `lock` long after its lease ended. Ending every hold at the
library's own lease deadline handles that, and also checks the deadline: a grant to another owner
before it is an overlap.

**Size.** A hold is 56 bytes in memory. Delta-coded LEB128 takes about 12, and a process buffers
1 MiB, so a desktop writes nothing during a run. That matters because the histories share a disk with
the server's log.

**Power.** A run whose "mount" is a plain directory has two arbiters, and is a test: the checker
reports both overlaps and lost updates. A randomized test compares the sweep with a pairwise check.
