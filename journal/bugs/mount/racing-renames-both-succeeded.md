# Two clients succeeded in the same rename (62.7)

**Found by:** An independent model tester with a recorder. About 350 of 3,000 jobs that were claimed by `rename` had two owners.

**Cause:** The other rename landed between the kernel's lookups of the source and the target. Both then led to one inode, and `vfs_rename` returned 0 without a request.

**Fix:** The mount remembers each thread's latest lookup. If the next one finds that file under another name, and the two are the names in a rename call, it reports the target as absent.
The kernel then sends the RENAME, and the server decides. For a file with several links it first checks that the source is gone. A caller that it may not trace gets `ESTALE`, which
repeats the call: 0 of 3,000 jobs had two owners, against 160 on 0.5.0.

**A mistake:** The first version identified the target by resolving its parent in a thread of the mount. It passed the tester's script, whose server does not squash root. But a squashed mount
may not search a private directory, and four of five forced cases still failed. The names now decide, and only a descriptor, `.` or the mount's root is resolved.

**Rejected:** `ESTALE` for all callers. The kernel repeats a call once, and a removal that waits needs that repetition.

**Tests:** `mount/racing_renames_both_succeed` and `mount/rename-of-just-moved-source`.

**What remains:** Callers outside the mount's PID namespace, which all have the ID 0. For other untraceable callers: directories, files with several links, and a target for which the kernel had an entry.
