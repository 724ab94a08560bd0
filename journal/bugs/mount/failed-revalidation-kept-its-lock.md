# A lock stayed held after its revalidation had failed (4.9)

**Found by.** A reading of [the earlier fix](lock-after-lazy-unmount.md).

**Cause.** If the mount cannot give the kernel the file's size after a grant, the call fails with `EIO`. Nothing
undid the grant.

**Fix.** A request stays pending in `LockOwnerTable` until its reply, now also for `flock`. Before the error, the
mount unlocks the bytes that the owner's other requests neither hold nor await. A first version replied before the
unlock had completed, which failed its case once.

**Tests.** `mount/failed-lock-stays-held-after-lazy-unmount --hidden`, also with `--flock`.

**Upgrades.** `LockOwnerTable` also records which bytes are shared, and a failed exclusive request makes those
shared again. `--hidden --upgrade` failed without that.

**Open.** A failed downgrade leaves the lock shared (`--downgrade`). It cannot be undone, because another reader may
have its lock by then.

**Cost.** None measured.
