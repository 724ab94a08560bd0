# `.snapshot`, schedules and the space of snapshots

## Problem

Only an administrator could restore from a snapshot, nothing took them regularly, and nothing told which one held the space.

## Serving old files

| Option | Against |
|---|---|
| A second `StoreReader` over a snapshot, behind the same operations | Every table of the protocol is keyed by a file ID of 48 bits, which stateids and recovery records also have. Each would need the snapshot too, for files that can conflict with nothing. |
| **A few operations of their own, without state** | Their reads are not cached by the library. |

The dispatcher sends every operation on such a file to an overload, and the default one refuses it, so a new operation cannot change a snapshot
or reach the current file by mistake. Opens and shared locks get stateids that are not recorded. A reclaim always succeeds, even after the snapshot's
deletion: a refusal would count as a lost lock, and fence the whole mount. A view blocks, so each operation makes one trip to a store thread.

A snapshot has no index of names. An entry that still exists has the same cookie in the current directory, which finds it at once. For the
others the last listings are cached; without that, copying back a deleted directory is quadratic.

## Access

ONTAP and ZFS check only the snapshot's own modes. A `chmod` after a mistake then protects nothing until the snapshot expires.

| Question | Choice | Why |
|---|---|---|
| Is `D/.snapshot` the same directory in the past, or the same path? | The path | Client rules are paths, and a directory that was deleted and created again is the case that users restore. |
| Which permissions apply? | The snapshot's, those of the file that has the path now, and those of the same file wherever it is now | An editor's save replaces the file, and a move into a private directory changes no mode. Each of the three denies a case that the others allow. |
| Is a filehandle a capability? | No: each operation checks the whole path | It needs no secret, and a later `chmod` holds for open files too. |

The first filehandle had a directory and a cookie. Cookies are log positions, so a client could have guessed the entries of a directory that it may search
but not list. It now has the file's random generation too.

File IDs are hashes, because `cp` refuses to copy a file onto one with the same number. A new `fsid` for each snapshot would make Linux mount each one.

## Schedules

A schedule keeps a number of snapshots, not an age, and orders them by log position. A clock that jumps ahead a year then costs one
snapshot, where an age would delete all. A schedule is due when the current interval differs from its last one, not when it is later, so that such a
jump does not stop it for a year either.

## Space

ZFS's figure, the blocks that only one snapshot has, is near 0 for each of many frequent snapshots, and its sum says nothing. So the report also has the blocks
that no later version has, which add up to the total. The store has no reference counts, and keeping these figures current would cost each overwrite a look at
the other versions. They are measured on request, which reads every history; that is why `--space` is a flag.
