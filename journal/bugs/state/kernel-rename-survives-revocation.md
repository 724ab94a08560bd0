# A kernel client's pending rename outlives its lock (9.24)

**Found by** an independent model tester of the fence, with Linux 6.12. After a partition of a lease, a pending `rename`
and a `truncate` of a path destroyed the next holder's data.

**Cause.** In `fs/nfs/nfs4proc.c`, `nfs4_handle_exception` repeats any call after NFS4ERR_BADSESSION. RENAME has no stateid,
and `_nfs4_do_setattr` sends the zero stateid without an open file.

**No fix exists.** The repeated request equals a new one from any program of that user, and can come at any time after the
recovery. The server could only refuse all of that host's renames and truncations from then on.

**Test.** `wire/kernel_rename_survives_revocation` stays open. It replays Linux's requests with a raw client.

**Later.** [The guard for the kernel client](../../design/state/kernel-client-guard.md) replaced this analysis and its fix.
