# From one server to a group

## Problem

A group acknowledges nothing without two copies. A single server that became a group was therefore down
for the whole first copy: 30 s for 2 GiB, and hours for the firm's 2 TB.

## Options

| Option | Verdict |
|---|---|
| Seed the standbys from a backup, then switch | A restored store starts its own history, so it would still need a comparison of every file while service is stopped. |
| Let a single server stream to learners, and switch later | A second replication mode, with its own configuration and no epochs. |
| Serve whenever the in-sync set has one member | That set also occurs when a group is rebuilt after the loss of etcd's data. Writes that had two copies would silently get one. |
| **Mark the state `is_single_copy` at a bootstrap from a single server's data** | Built. The swap that adds the first standby clears the mark, and nothing sets it again. |

The data never had a second copy, so no promise is weakened. No other member can claim an epoch while it
is outside the in-sync set, so the primary needs no lease.

With 2 GiB and the close at 3% of its size, writes stopped for 1.2 s and the group was in sync after 14 s
(one run, busy machine). One second of that is the lease that any restarted member waits out.

## Committing without a standby

Reporting "everything is replicated" to the store as one large position cannot be taken back: the store
ignores lower values, and must wait for the joining standby from before the swap. Reporting the log's tail
from the 12 ms timer would add that to every write. A thread of the sender now reports each batch while
the store syncs it, exactly where a standby's acknowledgement would arrive.

## A full disk

A full primary hands over only if two in-sync standbys have space. One is not enough: the old
primary cannot follow the new one's writes, so in a group of two the handover would turn "writes
get ENOSPC" into "nothing is served".

The random schedules failed once with the new mode (seed 1041), by a fault of the test: it put back an
image of the disk from before the group, which a member rightly refuses to overwrite.
