# A lock stayed held after its revalidation had failed (4.9)

**Found by.** A reading of [the earlier fix](lock-after-lazy-unmount.md).

**Cause.** If the mount cannot give the kernel the file's size after a grant, the call fails with `EIO`. Nothing
undid the grant.

**Fix.** A request stays pending in `LockOwnerTable` until its reply, now also for `flock`. Before the error, the
mount unlocks the bytes that the owner's other requests neither hold nor await. A first version replied before the
unlock had completed, which failed its case once.

**Tests.** `mount/failed-lock-stays-held-after-lazy-unmount --hidden`, also with `--flock`.

**Open, not attempted.** Bytes that the owner held before keep the requested type (`--upgrade`). A downgrade cannot
be undone, because another reader may have its lock by then.

**Cost.** None measured.
