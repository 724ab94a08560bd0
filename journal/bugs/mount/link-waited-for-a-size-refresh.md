# A `link` blocked the mount's root directory for 10 s

**Found by.** An independent model tester of the mount's fixes. No release had it.

**Symptom.** A user linked another user's open file into the root directory, after another client had extended the
file. The call took 10 s.

**Cause.** With `fs.protected_hardlinks`, the kernel sends a GETATTR of the source while it holds the directory's
lock. That GETATTR waited for a size refresh, and a mount's first refresh needs the root directory's lock.

**Fix.** The GETATTR of a `link` does not wait for the refresh. One by a caller that the mount may not trace still does.

**Tests.** `mount/link-waits-for-size-refresh`.

**Cost.** A read of `/proc` for each GETATTR that starts a refresh.
