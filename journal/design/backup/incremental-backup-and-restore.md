# Incremental backups, and restoring into a running server

## Problem

Recovering one truncated ledger needed a full restore to a spare disk. A backup carried every write made
while it ran, failed if it fell a log behind, and could only be made on the primary.
[snapshots-and-backup.md](snapshots-and-backup.md) describes that design. The copy-on-write store now gives
an immutable view at one log position, on a standby too, and knows which blocks changed since a position.

## What an increment is based on

| Option | Verdict |
|---|---|
| Block checksums kept in the base | 4 GB of checksums for 2 TB, to be read before every increment. Not built. |
| A named snapshot kept on the server, as `zfs send -i` does | Pins every replaced block between backups, and is one more thing to delete. Not built. |
| **The base's log position** | Built. Only the base's header is read. Positions are the same on every member, so the members can take turns. |

If the store did not pass through that position, the command writes a full backup and says so. An error
would leave a nightly job without any backup.

## Restoring a chain newest first

Applying the base and then each increment writes changed blocks several times, and needs truncation and
hole punching in the installer. Reading the newest first gives the names at once, so one file can be
selected in a single pass, also from pipes. An older backup then contributes only bytes that no newer one
covers, below the least size that the file had in between. Without that last rule, a file that was
shortened and extended again would get its old tail back.

## How a restore excludes clients

| Option | Verdict |
|---|---|
| Swap the file's block tree in the store | Instant from a snapshot, but useless for a backup. It needs its own recall of whole-file, read and range delegations, its own check for locks, and a new log operation. Not built. |
| Write a new file and rename it over the old one | Programs that have the ledger open would keep the mistake. Not built. |
| **Be an NFS client on a private socket** | Built. One whole-file lock per file does the recall and the refusal, the writes advance the change attribute and invalidate caches, and they are replicated like any others. |

All locks are taken before the first write, including those of files that turn out to be unchanged: a lock
on an index file can guard a data file.

The price is speed, and that an interrupted restore leaves a file half done. From a snapshot, the store says
which blocks differ, so 20,000 files with one changed record each take 6.2 s. From a backup every block is
compared, which takes 24 s. That comparison is kept even when the attributes are equal, because a damaged
block changes no attribute.

The first version noticed a cancellation only while its workers ran. A failover during the initial walk of
the tree would have left the old primary waiting for a client that waits for it. That was found by reading;
one thread now supervises the whole restore.

## Reading in parallel

A view has no read-ahead, so eight frames are read at once. Full backups with a cold cache, alternating with
version 0.1.0 on a busy machine:

| | 0.1.0, s | Now, s |
|---|---|---|
| 1,000 MiB in 20 files | 1.6, 1.6, 1.6 | 0.9, 1.2, 1.1 |
| 625 MiB of scattered records in 20,000 files | 5.7, 4.8, 4.9 | 3.9, 3.5, 4.2 |

The store changed too, so this does not separate the two gains.
