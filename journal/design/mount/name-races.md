# Names that another client changes meanwhile

## Conditions that only the kernel checked

Two concurrent `mv -n` of 200 files each, on two mounts, left 324 of 400 files. NFS has no rename without
replacement, so the mount answered `EINVAL`, and `mv` then checks and renames in two steps.

The same gap was in every condition that the kernel checks against its own LOOKUP. NFS has one REMOVE for all
types, so `rmdir` deleted a regular file that had replaced the directory one round trip earlier.

| Option | Why not |
|---|---|
| LINK, then REMOVE | No directories, both names exist after a crash, and the REMOVE can hit a replacement of the source. |
| LOOKUP or VERIFY earlier in the compound | A compound is not atomic. |
| Private RENAME and REMOVE operations | Each needs its own authorization, audit and call record. |

**Chosen:** SET_NAME_FLAGS modifies the standard operations, which check the flags under the namespace mutex.
`RENAME_EXCHANGE` still fails: no common tool falls back from it silently.

## Removed directories

The server deletes a directory, FIFO, socket or link with its last name, and the mount passed on `ESTALE`, even
after its own `rmdir`. Keeping them at the server would need state for each working directory, which the kernel
does not report. The mount keeps each one's last attributes instead, and turns a stale directory into `ENOENT`.
That is exact because names are: a call that finds a stale directory overlapped its removal, and only an empty
directory can be removed or replaced.

Two cases keep `ESTALE`. A stale root can mean another store behind the address, which must not look like an empty
one. For a regular file it makes the kernel repeat the path, which `O_CREAT` needs.

## The other limits of names and attributes

| Limit | Outcome |
|---|---|
| Groups were up to 1 s old | Fixed. Reading `/proc` for every request would cost more than the request. The kernel has already checked the real groups, so old ones can only refuse too much: lookups and opens read them again after `EACCES`. Changes, which wait for a sync anyway, always read them. |
| `fchmod` after another client's `chown`; `access` under a client rule | They remain. With `default_permissions` the kernel sends no request for either. Without it, nothing could refuse the open of a FIFO or a socket, which is worse. |
| `..` after another client's move | Remains, and is now documented. The kernel never asks for it. |

## A change that waits for a stopped holder

The kernel locks the directory during UNLINK, RENAME and LINK, and the whole mount's renames during one between
directories. So `rm` of a stopped desktop's file blocked every creation and first lookup beside it, for up to a lease.

| Option | Why not |
|---|---|
| No recall for a change of name | The holder caches the link count, which lock-file protocols test. It does nothing for a file in grace. |
| Reply at once, and change later | Errors arrive late. |
| Wait in the LOOKUP before it | That holds the same lock, and does not say what it is for. |

**Chosen:** the first attempt starts the recall but does not wait. The mount answers `ESTALE`, on which the kernel
unlocks and restarts the system call once. The restart checks the directory's permissions with no lock held, and the
mount delays that thread's GETATTR until a dry run of the change has succeeded. A change of a file that is delegated
to another client now takes two more round trips, and the lookups again; others cost nothing more.

**A second `ESTALE` reaches the program.** The mount recognized a restarted call by its directory and name. If a symbolic link or a
directory on the path changed in between, the second attempt met another slow file and was restarted again, and `unlink` failed
with `ESTALE`. A thread is now restarted once until its call ends. The mount does not see every end: a `rename` or `link` that fails
in its second path resolution leaves the mark, and that thread's next change waits with its directory locked, as all did in 0.2.0.
