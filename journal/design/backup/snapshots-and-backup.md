# Snapshots, backup and import

## Problem

A replica and a backup both need an exact copy of up to 2 TB that keeps changing, without stopping
writers and without a copy-on-write file system.

## Options

| Option | Why not |
|---|---|
| Stop applying the log during the copy | The log and the write buffer fill within seconds |
| Copy the files, then the log since the start | The log must be kept for hours, and a stalled reader fills the disk |
| Interleave the log with the copy | Chosen. The reader pins nothing; if it falls a whole log behind, it fails alone |

Only the third was built. Its rule: a mutation is sent only after it has reached the data files.
Everything copied later is then at least as new, and the remaining mutations make the copy exact.

## Wrong guess: a diverged replica can take a snapshot

A receiver sends a checksum of each file's attributes, and gets only the files that differ. That
seemed to make log truncation unnecessary. But a deposed primary diverges by milliseconds and then
needed every file changed since: 40 s for 600 MiB on virtual machines. Commit `1ccdb36` added the
rewind.

## Read-ahead

With a cold cache, scattered records cost one device round trip each (17 MiB/s on virtual machines).
Keeping 32 extents in flight took a backup of 334 MiB of such records from 9.0 / 20.5 / 22.4 s to
2.1 / 6.2 / 3.4 s (a loaded machine, alternating). `export` and `check` rely on the kernel's
read-ahead, and so are still slow on such files.

## A backup is a stream, not a directory

Installing snapshots into a second data directory would have made backups incremental at no cost.
But the only backup would be unusable during each update, and its data would have no checksums. A
stream is checksummed throughout, goes through pipes, and replaces its predecessor atomically. The
command receives it over a socket, because the server's user usually cannot write to the destination.

A restore drops the client records: otherwise a client could reclaim a lock that was given to another
client after the backup.

## Import goes through the log

That writes the data twice, but needs no second write path and inherits crash safety. It matched
`cp -a` with `sync` (4.0 s against 4.0 s for 40,000 small files; 6.4 s against 6.6 s for 2,000 MiB), so
no direct path was built.
