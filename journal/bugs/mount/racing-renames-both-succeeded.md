# Two clients succeeded in the same rename (62.7)

**Found by:** An independent model tester with a recorder. About 350 of 3,000 jobs that were claimed by `rename` had two owners.

**Cause:** The other rename landed between the kernel's lookups of the source and the target. Both then led to one inode, and `vfs_rename` returned 0 without a request.

**Fix:** The mount remembers each thread's latest lookup. If the next one finds that file under another name, and the two are the names in a rename call, it reports the target as absent.
The kernel then sends the RENAME, and the server decides. For a file with several links it first checks that the source is gone.

For a caller whose system call is unknown, the file gets a new node ID. The kernel then sees two inodes and sends the RENAME, and any other call just uses the new one.
Callers outside the mount's PID namespace all have the ID 0, so their latest lookup is kept by file. It counts for 5 s, and only until the next local change of
a name in its directory, which a rename keeps locked. A file that is open or special must keep its inode, so its caller gets `ESTALE`, which repeats the call.
So does a directory within one parent, unless the kernel has another directory at the target. Between two parents, the kernel itself gives `ESTALE`.

With both callers outside the namespace, 208 of 3,000 jobs had two owners before, and none after (one run each).

**A wrong guess:** At first every directory got a new node ID too. `getcwd` in a moved directory then kept its old path, and `mount/getcwd-after-mkdir-of-moved-directory --untraceable` failed.

**A mistake:** The first version identified the target by resolving its parent in a thread of the mount. It passed the tester's script, whose server does not squash root. But a squashed mount
may not search a private directory, and four of five forced cases still failed. The names now decide, and only a descriptor, `.` or the mount's root is resolved.

**Rejected:** `ESTALE` for all callers. The kernel repeats a call once, and a removal that waits needs that repetition. Nor does it work for a target of which the kernel has an entry:
the kernel takes the error as a failed revalidation, and looks the name up again within the same call.

**Tests:** `mount/racing_renames_both_succeed` and `mount/rename-of-just-moved-source`, both also with `--untraceable`.

**Cost:** After such a lookup, inotify watches of the moved file stay with the old inode. If the call is a `mkdir` or `link` onto the new name of a directory or an open file, it gets `ESTALE` instead of `EEXIST`, once.

**What remained,** until [a later fix](rename-of-moved-open-file-succeeded.md): An untraceable caller, a source that is special or open on that mount, and a target for which the kernel had an entry, all together.
