# `syncfs` commits nothing

**Found by:** Earlier work (fault 11.2).

**Cause:** `fuse_sync_fs` returns 0 without a request unless `sync_fs` is set, which a plain FUSE mount cannot ask for.

**Failed attempts:**

- A patch of August 2026 adds the INIT flag `FUSE_HAS_SYNCFS`, bit 43. Linux 7.3 did not offer it (`flags2` was 0x5fd). With the flag
  set in the reply anyway, no request arrived and the case still failed.
- Making every write stable passes the case. But the median `pwrite` of 4 KiB took 647 µs instead of 95 on a busy host, for all programs.

**Tests:** The open case `mount/syncfs-does-not-commit`.
