# An independent review of the mount

One server, two mounts and the Python library on one busy host, with Linux 7.3 and default settings except
`--no-root-squash`. "Restart" below is SIGKILL and a new server on the same directory.

## Found: a lock in one file did not refresh the size of another

A locks `t.idx` and has `t.dat` open. B has just extended `t.dat` under that lock. A grant refreshed the
locked file and the files with cached pages, but no other. With and without a range delegation:

| A's next call on `t.dat` | Before | After |
|---|---|---|
| `sendfile`, `copy_file_range` | Short | Complete |
| A new mapping, or one that was never accessed | SIGBUS past the old end; a store past the old end within the last page is lost | Correct |
| A mapping whose descriptor is closed | SIGBUS | Correct |
| The position after an `O_APPEND` write | Wrong | Correct |
| `RWF_APPEND`; an accessed mapping with a descriptor | Correct | Correct |

The kernel sends no request before it uses its size, so the mount has to choose the files at the grant.

| Option | Result |
|---|---|
| Every open file of the mount | Not built: a GETATTR for each of thousands of files at each lock of a close. |
| Every descriptor in `/proc/TID/fd` | Not built: a scan at each lock, and the same cost for a job with hundreds of ledgers. |
| The descriptors that the locked file's opener has opened and never locked through | Chosen. A guarded file has no locks of its own, and a ledger leaves the set at its first lock. |

`UnlockedFileRegistry` keeps that set. A file that has been delegated since its open costs nothing, and so
does a local grant that no other holder preceded. A process with more than 16 such descriptors is skipped,
because opening N files and then locking each would cost N²/2 requests. A lock and an unlock on each of two
mounts took 564 µs with no such file, 684 µs with one and 920 µs with 16 (one run of 100 rounds, noisy).

Two details each needed a test of their own:

- The first lock on a file that was delegated at its open skipped all revalidation. That is the usual way
  to use a lock file.
- A mapping without a descriptor is reached through `/proc/TID/map_files`, or by its path. The first version
  looked there only if no descriptor had the inode number, and was misled by the same file on the other mount.

## Found and not changed

- A thread that calls `setgroups`, and has used the mount with the same uid and gid within the last second,
  gets `EACCES` for a new group. Only reading `/proc` for every request would be exact.
- While one mount renames new empty directories over one name without a pause, the other gets `ESTALE` from
  343 of 2,848 listings, 2 `stat` calls of the name and 3 of a name below it. A local disk lists a removed
  directory as empty. Doing that here would also turn any other stale filehandle into an empty listing
  without an error. Six processes that create, rename and remove the same directories at random got `ESTALE`
  14 times in 10 s, and both mounts then listed the same tree.
- After a parent has locked and unlocked a description and its child has locked it, `admin waits` names the
  parent. The suggested `revoke --pid` does end the child's lock, and fences the parent too.

## What held

| Steps | Result |
|---|---|
| An unstable write under an index lock, another mount's stable write, then SIGKILL or SIGTERM | The later value stays. |
| A non-owner's lock, `chmod 444`, `chgrp`, restart | Reclaimed; the other mount gets `EAGAIN`. |
| Three processes append 1,000 lines each without a lock, across a restart | 3,000 distinct lines |
| 40 rotations of a directory under a lock, with a restart | Each entry is in the new directory. |
| 300 sequences of `mkdir`, exclusive create, `link`, `rename`, `symlink`, `unlink` and `rmdir`, with three restarts scheduled | No error |
| 200 mapped stores on a full disk; then free space, restart, `msync` and unlock | `msync` and the unlock first fail with `ENOSPC`; the next holder reads all 200. |
| Another user's 0711 file, 0600 FIFO and 0600 socket; truncating a 0444 file by path or `O_TRUNC` | `EACCES` on both mounts |
| A writer behind four staggered readers, in three placements on the mounts | Served in 0.7 s, about one hold time |
| Locks on a file that is merely named `*-shm` | Granted |
| Open, `stat` and `chmod` of a name that is replaced without a pause | No error in 817 rounds of four calls, nor in 18,457 opens |
| A killed Python program's successor, also after a restart | Has the lock within 0.01 s |
| Cycles of two and three processes over as many files, on one mount and two, after 300 locks or across a restart | Exactly one `EDEADLK` in each of nine cases |
| A cycle of a Python program and a program on a mount, in both orders | The later waiter gets the error. |
| 41 groups, with a restart under the lock | Access by the last group |
| `fallocate`, `SEEK_HOLE` and `SEEK_DATA` across mounts and a restart | Correct |
| `utimes`, `chmod`, truncation and `unlink` beside unstable writes, then a restart | Nothing is undone. |
| `getdents` with buffers of 280 to 70,000 bytes | Each of 1,500 names once |
| 180 processes killed while they lock, map and write | No lock stays, and nothing hangs. |

## Other replica groups

The refresh of a process's other descriptors first included those of other replica groups. The cluster's promise check
then had 87 calls that were up to 7 s late: during one group's outage, locks in the healthy groups waited for its
attributes. The kernel has no way to mark a size as unknown, so the mount can only wait or not refresh. It now refreshes
only files of the lock's own group, and mapped files. A program that guards a file of another group and uses `sendfile`
or a new mapping on it needs `fstat` after the lock.
