# Linux 6.12 drops an entry whose revalidation fails (16.3 to 16.5)

**Problem.** The kernel checks a known name with an ordinary LOOKUP. On 6.12, `fuse_dentry_revalidate` takes every error but `ENOMEM`
and `EINTR` for "the entry is invalid". It detaches the mounts below the entry, makes `getcwd` fail there, and sends a second LOOKUP.
The cases passed on Linux 7.3, on which the fence was developed.

| Fault | Error | Effect | Fix |
|---|---|---|---|
| 16.3 | `EIO` for a LOOKUP that was pending at a loss | The second LOOKUP succeeded, and so did the `unlink`, after the fence had ended. | The LOOKUP succeeds, and the change of the same system call fails with `EIO`. |
| 16.4 | `EIO` for each LOOKUP of a revoked process | Its `stat` unmounted a file system below the mount. | Its LOOKUP is admitted. Its other requests are still refused. |
| 16.5 | `EACCES` for squashed root in a user's private directory | That user's `getcwd` failed. | The GETATTR of the kernel's search check fails instead, before the LOOKUP. |

For 16.3 the mount recognizes the call by its number and arguments in `/proc`. No request shows the end of a call, so an identical
repetition of one that ended without a change fails once. If the call is unreadable, the LOOKUP fails with `ENOMEM`, which every
kernel reports.

**A failed attempt at 16.5** (commit 9a38313). The denied LOOKUP returned the known entry, and the GETATTR that follows in the same
call failed instead. The mount invalidated the directory's attributes and gave them no timeout meanwhile. That kept `getcwd` working on
6.1 and 6.12, for read-only calls only: a `mkdir` sends no such GETATTR. But while the owner called `stat` in a loop, a `stat` by root
succeeded in 1 of 5 runs of 800 calls on a loaded host. The likely cause, not confirmed, is that the kernel reads its invalidation mask
and its timeout without a lock. A missed denial is worse than the fault, so the change was removed.

**The fix of 16.5** refuses the parent's GETATTR. That had been dismissed for two reasons, and each has an answer.

- The kernel caches the attributes for all callers. A directory that not everyone may search now never gets a timeout, so there is
  no invalidation to race with. Only the first directory of a path pays: the LOOKUP of each later one already reset its timeout.
- A `stat` of the parent sends the same request. The caller's `/proc/PID/stack` tells them apart: only the search check has
  `link_path_walk` below `fuse_permission`. The mount then asks the server with ACCESS, which costs root, squashed or not, a second round
  trip for each private directory.

The LOOKUP is still denied as before, so an unreadable stack or a renamed kernel function brings the dropped entry back, never a missed
denial. Eight kinds of call by root, 25 times each beside the owner's `stat` loop, all gave `EACCES` and kept `getcwd` and a submount on
6.1.197 and 6.12.124. Before, on 6.12, `getcwd` failed and the submount was gone.

| Other option | Why not |
|---|---|
| Parse the caller's path | It needs the arguments of every call that takes a path, and misses symbolic links and io_uring. |
| Resolve that path again in a thread of the mount | The caller can hold a directory lock that this needs. |
| Let the entry go, and look it up again at once | `getcwd` fails meanwhile, and the mounts stay detached. |
| An ACL, or an unmapped owner, so that the kernel denies root | `CAP_DAC_OVERRIDE` overrides an ACL, and an unmapped owner denies the real one too. |

**A `chmod` between the GETATTR and the LOOKUP** had the same effect, for any user. I first wrote that it had no fix, because the LOOKUP
has only three outcomes: access, a dropped entry, or `ENOMEM` or `EINTR` for the caller. But access is the right one: the search check has
passed, and a local file system does not check again either. So a denied LOOKUP now succeeds if three conditions hold.

| Condition | Why |
|---|---|
| The thread's check has passed. | For a caller that may be squashed, `SearchCheckTable` lists the threads that got a private mode without the server's consent. A list of those that passed would miss a check from the kernel's cached attributes, which sends no request. |
| The server is this project's. | Another kind can deny a search by rules that the kernel's check does not know. |
| The name still leads to a file that the kernel knows. | The known entry alone could be stale. The directory cache decides, or else a LOOKUP as the directory's owner. The cache alone has no files, and no names after a restart. |

**A cached search permission outlived the rule.** The directory cache remembers whom the server has let search a private directory, under its lease. That lease outlasts a
restart, so for up to 0.5 s after a restart with root squashing, root's `stat` still succeeded, in about one run of four of `mount/squashed-lookup-invalidates-directory`.
The cache now forgets those callers when its connection ends, which a change of its rule also causes.

**What has no fix.** Without the stack, the two GETATTR requests are identical, and one must succeed while the other must fail.

**Rejected.** `EINTR`: programs repeat the call, and so make the change. Refusing the second LOOKUP as well: the entry is dropped by
then. Refusing an untraceable thread's next change: callers outside the PID namespace all have ID 0, so another could take the refusal.

**Tests.** `mount/revalidation-pending-at-lock-loss`, `mount/revoked-lookup-invalidates-directory`,
`mount/squashed-lookup-invalidates-directory`. They show the faults only on
the older kernel. `mount/chmod-during-squashed-search`, `MountFenceTest.AdmitsTheNameLookupOfARevokedCaller` and `--untraceable` do not depend on it.

**Review.** An independent model review found a fix left to try for a mode that denies the owner too: a private operation could confirm that a name still leads
to a filehandle that the client presents.

**A mode that denies the owner too.** With name flag 128, LOOKUP needs no search permission, but succeeds only if the name leads to the saved filehandle. Any other
name gives `NFS4ERR_ACCESS`, so a caller learns nothing of a file whose handle it lacks. The kernel's LOOKUP does not name the entry's inode. For a directory the mount
knows it. For a file it scans its inodes for the hash of that name, which it already keeps for SQLite.

My first version confirmed after each such denial. But under `map_to_user` the kernel's check can pass and the server's fail at every call, so a known name would have stayed
reachable for good. The mount now confirms only if the directory's permissions differ from those that the thread's check used. That also keeps the scan out of ordinary denials.
A lookup that returns only a file ID would need no scan, but tells anyone which names exist.

`mount/chmod-during-squashed-search` has the case for an uncached name, `mount/mapped-user-searches-private-directory` the condition, and `ConfirmationTest` the flag.
