# Linux 6.12 drops an entry whose revalidation fails (16.3 to 16.5)

**Problem.** The kernel checks a known name with an ordinary LOOKUP. On 6.12, `fuse_dentry_revalidate` takes every error but `ENOMEM`
and `EINTR` for "the entry is invalid". It detaches the mounts below the entry, makes `getcwd` fail there, and sends a second LOOKUP.
The cases passed on Linux 7.3, on which the fence was developed.

| Fault | Error | Effect | Fix |
|---|---|---|---|
| 16.3 | `EIO` for a LOOKUP that was pending at a loss | The second LOOKUP succeeded, and so did the `unlink`, after the fence had ended. | The LOOKUP succeeds, and the change of the same system call fails with `EIO`. |
| 16.4 | `EIO` for each LOOKUP of a revoked process | Its `stat` unmounted a file system below the mount. | Its LOOKUP is admitted. Its other requests are still refused. |
| 16.5 | `EACCES` for squashed root in a user's private directory | That user's `getcwd` failed. | In part: the LOOKUP returns the known entry, and the GETATTR that follows fails. |

For 16.3 the mount recognizes the call by its number and arguments in `/proc`. No request shows the end of a call, so an identical
repetition of one that ended without a change fails once. If the call is unreadable, the LOOKUP fails with `ENOMEM`, which every
kernel reports.

For 16.5 that is exact only if a GETATTR must follow, so `DeniedLookupTable` lists those calls, and keeps the kernel from caching the
directory's attributes meanwhile. A `mkdir` would give `EEXIST` without one, and an `O_PATH` open would succeed. Such calls, and
untraceable ones, still drop the entry: `--change` fails on 6.12. Refusing the parent's GETATTR does not work, since the kernel caches
it for all callers, and a `stat` of the parent sends the same request.

**Rejected.** `EINTR`: programs repeat the call, and so make the change. Refusing the second LOOKUP as well: the entry is dropped by
then. Refusing an untraceable thread's next change: callers outside the PID namespace all have ID 0, so another could take the refusal.

**Tests.** `mount/revalidation-pending-at-lock-loss`, `mount/revoked-lookup-invalidates-directory`,
`mount/squashed-lookup-invalidates-directory`. They show the faults only on
the older kernel. `MountFenceTest.AdmitsTheNameLookupOfARevokedCaller` and `--untraceable` do not depend on it.
