# A killed program's direct write overwrote the next holder's data (9.23)

**Found by** an independent model tester of the fence, with Linux 6.12. The write waited for a stopped client's recall,
under a lock in another file.

**Cause.** A fatal signal ends `nfs_direct_wait` (`fs/nfs/direct.c`) but not the RPC, which is retried after
NFS4ERR_DELAY. `do_unlk` waits only for the locked file's I/O.

**Fix, in part.** The server remembers a Linux client's writes that got NFS4ERR_DELAY, up to 256 for each file. If that client
then releases any lock, and another client then writes those bytes, the retry fails with NFS4ERR_IO. With Linux 6.12, the
next holder's data was overwritten before the fix and survived after it.

An independent model tester found that the range alone did not identify the retry. A later holder on the first host that wrote the
same record got the error, and the retry then overwrote the record. The server now compares a hash of the data too (`--third-holder`).

**What remains.** The retry still lands if it precedes the next holder's write, or if that holder is on the same host. No
complete fix exists: the WRITE names neither a process nor the guard, and may still be queued on the client at the LOCKU.
Delaying each LOCKU until the retry was not attempted. One stopped client would then block all of that host's unlocks for a lease.

**Tests.** `wire/killed_kernel_write_is_retried`. `--same-host` stays open.

**Cost.** A live program's unlocked write gets `EIO` in the same sequence, instead of replacing the other client's bytes.

**Later.** [The guard for the kernel client](../../design/state/kernel-client-guard.md) replaced this analysis and its fix.
