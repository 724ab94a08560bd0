# A rename gave `ESTALE` while another client moved its target (4.25)

**Found by.** An independent model tester of [the fix of 4.4](removal-of-a-moved-directory.md), which caused it.

**Symptom.** Four processes on two mounts took a lock by renaming their directories to one name. 53 of 2,841 attempts
gave `ESTALE` instead of success or `ENOTEMPTY`.

**Cause.** The server refuses the rename if its target has moved, and the kernel repeats the call only once.

**First fix.** On the last attempt, the mount lists the moved directory. If it has entries, and the modification time that
the kernel was last given, the rename fails with `ENOTEMPTY`, as it would have at the lookup.

A target that was empty, unreadable or had changed still gave `ESTALE`.

**Failed attempt.** A prototype sent the last attempt without the server's check. The rename of `--empty` succeeded,
but the kernel marked the moved directory as dead: `mkdirat` on its descriptor gave `ENOENT`. That is 4.4 again, a
wrong answer in place of a harmless error.

**Test.** `mount/rename-over-twice-moved-directory`.

**Cost.** Two round trips for such a rename.

**Second fix: a disposable inode.** The repeated LOOKUP gives the target a node ID that nobody else gets, and the RENAME goes without
the server's check. The kernel then marks only that inode as dead. This had been rejected because another node ID unhashes the target's
entry, so that `getcwd` fails there. But in two states that costs nothing: the kernel has no entry for the name, or its entry is
the directory that the first attempt found moved, where `getcwd` may fail anyway until the path is used again. `--empty` and
`--changing` now succeed, and the moved directory's descriptor still works. Hiding the target instead would skip the kernel's checks of its
type and owner, and fail a path that passes through that name.

An `rmdir` needs no inode: the name did not exist just after the second move, so `ENOENT` is exact.

**Third fix: `EBUSY`** (`--used --empty`). Another process of the mount has used the name between the attempts, so it can have its
working directory there, and the kernel does not say. The reply to the last LOOKUP is fixed before the other client acts:

| Reply | The other client then | Outcome |
|---|---|---|
| The usual node ID | Moves the directory | Success would kill a live directory, so the rename must fail. |
| Another node ID, or none | Adds an entry | The rename must fail, and `getcwd` fails in a directory that never moved. |

Only a reservation of the name could stop the other client, and that needs a timeout, because a mount can be stopped. So the mount gives the
usual ID, and the rename fails without an effect: with `ENOTEMPTY` by the first fix, or else with `EBUSY`.

The first conclusion was that no error of a local rename is true here, so `ESTALE` stayed. An independent review refuted that. POSIX and rename(2)
allow `EBUSY` if the directory is in use by another process and the system considers that an error. It is in use: another client is moving it.

All callers outside the mount's PID namespace have the thread ID 0, so the mount cannot tell their first attempt from their second
(`--untraceable --empty`). They get `EBUSY` after one move, where a restart used to succeed. Matching the attempts by their names was rejected: a concurrent
rename with the same names would take the record, and `ESTALE` would reach the program again.
