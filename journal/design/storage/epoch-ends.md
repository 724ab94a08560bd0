# An epoch ID also records where the previous epoch ended

## Problem

`epoch-ids.md` assumed that a store with an epoch's ID has all of that epoch. That is false for the commonest copy, one made while the
epoch runs. Independent tests showed three faults:

- 17.2: after the rollback to such a disk image, a client kept its lock and read its lost write from its cache.
- 17.3: `restore` accepted the backups of a restored copy and of its original together, and lost the original's later write. It also
  refused two backups of one history after the clock had been corrected.
- 17.1: every start records an ID, so 1,024 failed starts evicted the clients' ID. That counted as a rollback, and all lost their locks.

## Design

Each ID has `previous_end`. A restore writes an ID with the backup's position. One function, `find_ancestry`, compares an ID and a
position with a list of IDs, for clients, incremental backups and restores. Its third result, unknown, covers evicted IDs.

| Source of the client's position | Verdict |
|---|---|
| Change attributes that it has seen | An unstable write of any client raises one, and a crash may lose that write. It would report false rollbacks. |
| GETATTR after each stable change | Needed at every call site, and covers no reader. |
| A private operation in each compound | Changes every request, and the operation budgets. |
| **8 bytes after the results of each reply** | Built. One site on each side. The reply cache does not hold them; a replay gets the current position. The time was not measured. |

Recording the ID only after the listeners are bound would spare some failed starts, but not those that fail later. Each start also
evicts the `EpochHistory` entry that has the epoch's end.

## Limits

- A rollback that is followed by 1,024 starts before the client returns is not detected.
- A server that is restored with its memory continues its epoch. So the times still refuse two backups of one epoch, but not of two.
- A backup of a rolled-back directory that has not changed since is an ancestor of the abandoned history, and is now ignored beside it.
  It cannot be told from an older backup with a wrong clock.
