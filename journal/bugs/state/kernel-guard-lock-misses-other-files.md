# A kernel client's lock in one file does not fully guard another (9.22, open)

A model's review of the manual's limits proposed a fix in the server for late writes, and `noac` for stale reads.

## Late writes: the attempt failed

Without `sync`, a buffered write can reach the server after the unlock of its guard. Commit 2436b440 refuses a host's write to bytes that another client has changed since that host's unlock, unless it has a lock on them.
A variant forgets those bytes at the host's next lock. With a raw client:

| The write | Should | Never forgetting | Forgetting at the next lock |
|---|---|---|---|
| Is late | Fail | EIO | EIO |
| Is late, and the host has locked and unlocked again | Fail | EIO | Lands |
| Is made under the host's next lock of the guard | Succeed | EIO | Succeeds |
| Is an unrelated program's, without any lock | Succeed | EIO | EIO |

The first and the last row are the same requests, and so are a late write during the next lock and the third row. No request shows the mount's options. So each rule fails correct programs, and the commit was reverted.
The manual's mount command has no late writes, except through a mapping.

## Stale reads: fixed only for files that the host does not write

With `noac`, Linux asks for the change attribute at each read. But it keeps its pages if the host has the file open for writing: on 6.1 and 6.12 such a program read old bytes under each new lock, and after it had lost its lock.
From memory of `nfs_update_inode`, it takes the change for its own write-back. The server sees only a GETATTR, which is the same as that of `stat`. Failing those for a fenced host would cover only the lost lock, and would end its reads.

**Tests**, as expected failures: `wire/kernel_guard_lock_skips_write_back`, and `wire/kernel_reads_are_stale_under_a_guard --read-write`.
