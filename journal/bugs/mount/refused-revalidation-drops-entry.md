# Linux 6.12 drops an entry whose revalidation fails (16.3 to 16.5)

**Problem.** The kernel checks a known name with an ordinary LOOKUP. On 6.12, `fuse_dentry_revalidate` takes every error but `ENOMEM`
and `EINTR` for "the entry is invalid". It detaches the mounts below the entry, makes `getcwd` fail there, and sends a second LOOKUP.
The cases passed on Linux 7.3, on which the fence was developed.

| Fault | Error | Effect | Fix |
|---|---|---|---|
| 16.3 | `EIO` for a LOOKUP that was pending at a loss | The second LOOKUP succeeded, and so did the `unlink`, after the fence had ended. | The LOOKUP succeeds, and the change of the same system call fails with `EIO`. |
| 16.4 | `EIO` for each LOOKUP of a revoked process | Its `stat` unmounted a file system below the mount. | Its LOOKUP is admitted. Its other requests are still refused. |
| 16.5 | `EACCES` for squashed root in a user's private directory | That user's `getcwd` failed. | None. |

For 16.3 the mount recognizes the call by its number and arguments in `/proc`. No request shows the end of a call, so an identical
repetition of one that ended without a change fails once. If the call is unreadable, the LOOKUP fails with `ENOMEM`, which every
kernel reports.

**A failed attempt at 16.5** (commit 9a38313). The denied LOOKUP returned the known entry, and the GETATTR that follows in the same
call failed instead. The mount invalidated the directory's attributes and gave them no timeout meanwhile. That kept `getcwd` working on
6.1 and 6.12, for read-only calls only: a `mkdir` sends no such GETATTR. But while the owner called `stat` in a loop, a `stat` by root
succeeded in 1 of 5 runs of 800 calls on a loaded host. The likely cause, not confirmed, is that the kernel reads its invalidation mask
and its timeout without a lock. A missed denial is worse than the fault, so the change was removed. Refusing the parent's GETATTR
does not work either: the kernel caches it for all callers, and a `stat` of the parent sends the same request.

**Rejected.** `EINTR`: programs repeat the call, and so make the change. Refusing the second LOOKUP as well: the entry is dropped by
then. Refusing an untraceable thread's next change: callers outside the PID namespace all have ID 0, so another could take the refusal.

**Tests.** `mount/revalidation-pending-at-lock-loss`, `mount/revoked-lookup-invalidates-directory`,
`mount/squashed-lookup-invalidates-directory`. They show the faults only on
the older kernel. `MountFenceTest.AdmitsTheNameLookupOfARevokedCaller` and `--untraceable` do not depend on it.
