# ACLs on the mount

The kernel checks permissions itself (`default_permissions`), so it denies a user whom only a named entry allows unless it knows the ACL. The goal was
no additional FUSE or NFS request for a file without one. It holds for NFS requests and for writes. For lookups it holds only if the caller owns the path.

With `FUSE_POSIX_ACL`, Linux drops an inode's cached ACL at each revalidation of its entry, and the mount grants no entry timeout. It never caches the
root's. So a caller who does not own a component causes one GETXATTR for it, even if the answer is always "none".

| Option | Result |
|---|---|
| No `default_permissions` | Nobody would check the open of a FIFO or a socket. |
| No `FUSE_POSIX_ACL`; the kernel gets a widened mode, and `stat` the true one through a reply that the kernel discards | `access`, `chdir` and FIFOs would give wrong answers, and each such file would lose the size updates of GETATTR. |
| Enable it only if the store has an ACL | The flag is fixed when the mount starts, so the first `setfacl` would need a remount everywhere. |
| **`FUSE_POSIX_ACL`, answered from memory** | Exact. `-o noacl` restores the old count, and gets narrowed modes. |

Requests for an open, a lock, a read, two writes, an unlock and a close of `d/file`, from `-o debug` on Linux 7.3, with or without ACLs:

| Caller | GETXATTR | With `O_TRUNC` | Other FUSE requests | Additional NFS requests |
|---|---|---|---|---|
| The owner of all three components | 0 | 1 | 11 | 0 |
| Another user | 3 | 4 | 11 | 0 |

The one for `O_TRUNC` asks for `security.capability`. Earlier, the first ENOSYS had ended all of them. A write sends none, because it is direct I/O.

Median µs for the same update with one write, from Python over a Unix socket, with the store in memory. Three runs of 3,000 updates each, interleaved, on 3 cores of a busy machine:

| Caller | `noacl` | Default, no ACL | Default, with ACLs |
|---|---|---|---|
| The owner | 433, 358, 352 | 430, 353, 343 | 435, 360, 343 |
| Another user | 435, 359, 356 | 480, 398, 382 | 488, 404, 396 |

## The answer's age

Each reply with attributes records the ACLs that came with them, and GETXATTR returns those. The kernel's copy is then as current as its mode.

- Replies overtake each other, so an older change attribute is ignored. After a store's rollback it stays lower for good, so it is accepted after 2 s.
- The first lookup of a file's new name updates its attributes but keeps the cached ACL. `access` would use the old one, if the mode had not changed.
  Such a reply gets no attribute timeout, so the kernel asks again and drops the ACL (`TheKernelsCopyOfAnAclIsNotUsedUnderANewName`).
- Found by reading: the kernel drops the ACL before a GETATTR, not after it. Another thread can fetch the old one meanwhile, which then decides the first
  thread's search of its working directory. Until the kernel has fetched the new one, such lookups therefore go to the server, and its denial stands.
  Invalidating the inode instead would discard the reply, and leave the old mode in force. On Linux 6.12 such a denial drops the entry, as in fault 16.5.
- A list of attributes takes a round trip, which `rsync -X` would pay for each file. An entry lease says that a file has none.
- `FUSE_DONT_MASK` passes the umask separately, because only the server knows whether the directory has a default ACL.
