# Per-file mutexes or sharded ownership

## Problem

Requests for one file arrive on any event loop. Either each loop locks the file's state, or each
file belongs to one loop and requests are forwarded to it, which keeps the state in one core's cache
and needs no mutex.

## Experiment

Commit `1a9ca2e` has both. With `RANGEFS_SHARD` set, the receiving loop decodes a compound up to its
PUTFH and forwards it to the loop that owns the filehandle; that loop executes it and writes the
reply. The file mutexes remain, uncontended. All mutex operations together were 2.5% of the profile,
so removing them could add no more than that.

Lock pairs/s with 115 library processes on shared files and 3 server cores, one pair of runs on each
of six 8-core virtual machines:

| Machine | Per-file mutexes | Sharded | p99, ms |
|---|---|---|---|
| 1 | 132,000 | 103,000 | 2.1 / 2.6 |
| 2 | 95,000 | 89,000 | 2.6 / 3.2 |
| 3 | 99,000 | 55,000 | 2.5 / 5.2 |
| 4 | 94,000 | 71,000 | 3.0 / 3.8 |
| 5 | 86,000 | 88,000 | 3.3 / 4.7 |
| 6 | 62,000 | 38,000 | 5.0 / 11 |

## Decision

Per-file mutexes: sharding lost 24% at the median and had the worse tail on every machine.

The whole protocol core is a tenth of a request's cost, so cache locality had little to win. The
forwarded request is copied and queued twice, the socket's kernel state moves between two cores
instead, and popular files load their owners unevenly. Sharding would also have had to split
compounds that touch several files, and to forward session state.
