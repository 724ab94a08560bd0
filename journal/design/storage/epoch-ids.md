# A random ID for each epoch

## Problem

Random first indexes (`unique-positions.md`) left a chance of n / 2^38 that a history repeats the positions of an abandoned one, after
every copy and etcd were rolled back (fault 6.7). With a shim that forces the collision, a returning replica kept a mix of both.

## Options

| Option | Verdict |
|---|---|
| The ID in the epoch record, and in `EpochHistory` | A new primary logs that record before it knows whether a standby of 0.4.0 is in sync, and 0.4.0 refuses any new row. It would also change the checkpoint header and the snapshot stream. |
| **A settings row, logged when the epoch starts to serve** | Built. Checkpoints, snapshots and backups carry it with no new format. An epoch that never serves changes no file, and needs no ID. |

| User of positions | Comparison |
|---|---|
| Log stream | The history hash covers the ID. |
| Snapshot | The manifest lists the receiver's IDs, and any difference gives a full copy. A receiver without IDs sends the old manifest, which is the only kind that a primary of 0.4.0 can get. |
| Block repair | The requester first compares the responder's IDs. |
| Incremental backup | The store must have the base's last ID. |
| Client | CHECK_EPOCH, in the compound that negotiates the extensions. |

A client needs only the last ID that it has seen: each earlier one was checked against the history that contains it. A store that lacks
that ID has lost acknowledged changes, so the client treats it like another server: it reclaims nothing and drops its caches.

The comparison of first positions stays for the epochs of 0.4.0 and earlier, which have no ID.
