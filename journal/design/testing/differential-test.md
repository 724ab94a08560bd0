# Differential test against a local file system

## Problem

Most faults of 0.1.0 were in the mount: stale sizes, stale names, permissions, appends. The simulator
has no kernel, and each mount test checks a case that someone thought of.

## Options

| Model | Why not, or why |
|---|---|
| A file system written in Python | It would repeat my reading of POSIX, which is where the mount went wrong. |
| A local directory, through the same process and the same calls (chosen) | The kernel supplies the permission, lock and size rules. |

Calls run one at a time, so a seed gives the same program, and a mismatch repeats. What needs
concurrency (appends, calls in flight at a restart, opens during renames) runs as episodes whose result
does not depend on the order. The test avoids the differences that the manual documents: `flock` gets
its own file, and mappings and `sendfile` follow a lock. The size for a mapped access comes from the
reference alone, because asking the mount would refresh what the lock must refresh.

## What it catches in 0.1.0

Six seeds of 3,000 steps on the released binary, each with the basic steps and one more group. The
basic steps alone pass on all six.

| Added | Failed | First mismatch | The simulator too |
|---|---|---|---|
| Restarts | 6 | Older bytes or an older size after the restart | Yes |
| Changes of mode and owner | 6 | `EACCES` on an open file; with restarts also `EIO` | Yes |
| Appends, mappings, `sendfile` | 6 | SIGBUS, a short `sendfile`, an overwritten record, a wrong position | No kernel |
| Concurrent appends | 6 | 50% to 78% of the bytes | 0.1.0 has no append call; now checked |
| Changes of names | 6 | Five times a name that another mount had moved | No kernel |
| A full disk | 6 | Three times zeros after a successful `msync`; three times `ENOSPC` from a read | No full disk |
| Renames during a restart | 1 | `EEXIST` from a `mkdir` that took effect | Yes |
| A file of mode 0711 | 6 | It can be read | No kernel |
| Locks on a file named `*-shm` | 4 | `EAGAIN` without a conflict | No kernel |
| Opens during replacement | 3 | `ESTALE` | No |

Neither check covers damaged stores, the kernel's NFS client or resource limits.

## Found in the new code

- After another client had moved a directory to a new parent, renaming it again gave `ESTALE`. The
  kernel cannot move its old entry while that rename holds the rename mutex.
- A local lock under a range delegation skipped the refresh of the kernel's size, although an append
  without a lock recalls no range. `sendfile` then returned nothing (1 seed of 16). A lock that covers
  the known end now costs one request for attributes unless the whole file is delegated. Refreshing
  at every lock beyond the end would have slowed SQLite, whose locks are at 1 GiB.

## Found in 0.3.0

The test gained `setgroups`, `RENAME_NOREPLACE`, and calls in an open directory that others move or remove.

- The server crashed in 3 of 9 runs, while every other test passed. A stable write first waited for another mount
  to drop its pages, and then for the disk, through a pointer to the event in which it had begun. Each of the two
  waits was new, and correct alone.
- A directory whose owner changes, and which is then removed, keeps the old owner on a mount that did not look in
  between (2 runs). The server has nothing left to ask, so this is documented, and the test now looks after each change.
