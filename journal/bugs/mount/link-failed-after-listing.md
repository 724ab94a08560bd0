# `link` gave `ENOENT` beside an `unlink`, a `chmod` and a listing (45.2)

**Found by:** Reading. A stress run of 6,180 links beside a `chmod` every 0.5 ms showed nothing, so I dropped that script.

**Cause:** A GETATTR that a listing's lease answered skipped the refresh of the permissions, so the kernel took its link count before its own decrement.
And a reply that had waited for another thread's refresh was not always discarded.

**Fix:** The first takes the common path, and the second is always discarded during a removal.

**Test:** `mount/link-during-unlink-of-other-name --chmod --listed`, which fails on 0.5.0. The second cause has none.
