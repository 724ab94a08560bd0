# `fstat` missed an append while an `ftruncate` waited (62.12)

**Found by:** An independent model tester with a recorder. `fstat` gave 1 byte while `read` gave 81.

**Cause:** The kernel ignores sizes during a truncation, and Linux 7.3 gives the program its own copy instead of the reply's. The refresh before that reply made 100 lookups and reported success.

**Fix:** The refresh stops at the first ignored size, and the reply waits until the kernel has taken one. Its timeout does not expire while the truncation waits for the server.

**Test:** `mount/fstat_is_stale_during_pending_truncation`.

**Cost:** Such a `stat` waits for the truncation, up to a lease. A fatal signal ends it.
