# A full reply cache made a handoff lose its locks (60.6)

**Found by.** A model tester.

**Symptom.** Idle readers of the same address filled its 1 GiB, and a holder lost 150 locks at a recall.

**Cause.** The server executed LOCK_TRANSFER and answered NFS4ERR_REP_TOO_BIG_TO_CACHE, which the library took for a loss.
Reclaims and new slots met the same limit.

**Fix.** File data may fill only half of the cache. The library also repeats a refused transfer without caching, which covers
servers of 0.5.0.

**Tried first.** Nothing. I rejected freeing the slots above `highest_slot_id`: a delayed request can carry an old value, and a
burst would still fill the cache.

**Cost.** From 512 MiB on, `lock_and_read` of that host takes two round trips.

**Tests.** `ReplyCacheTest`, `core/full_reply_cache_loses_locks`.
