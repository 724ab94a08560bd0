# A mount's first size refresh needed the root directory's lock (4.20)

**Found by.** A reading of [the earlier fix](link-waited-for-a-size-refresh.md).

**Symptom.** An untraceable caller's `link` into the root took 10 s. By reading, any blocked call in the root
delayed the first refresh as well.

**Cause.** The kernel's first lookup of the refresher's private directory takes the root's lock.

**Fix.** The mount causes that lookup at its start, and answers no other GETATTR of the root until then. After the
kernel has evicted the entry, the mount repeats the lookup within a second once a file is open.

**Tests.** `mount/link-waits-for-size-refresh --untraceable`, also with `--evicted --idle`.

**Open.** The attempt leaves that second (`--evicted`). A descriptor would pin the entry, but also the mount, and an
immediate lookup could fail an `umount` after `drop_caches` with `EBUSY`.

**Cost.** Two FUSE requests at the start. After an eviction, one timer a second until a file is open.
