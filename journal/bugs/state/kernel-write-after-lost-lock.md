# A kernel client's old write landed after its lock had passed on (2.2)

**Found by.** An independent model tester of the wire protocol and the kernel client.

**Symptom.** With default settings, a buffered or direct write from before a partition overwrote the next holder's
stable write.

**Cause.** Linux takes an unknown client ID for a restart. After NFS4ERR_NO_GRACE it opens each file again and resends
its writes. It stops only those of a lock owner that still exists, on the locked file. Separately, after a real restart
it reclaims the open of a killed program but not its lock, and resends the write after RECLAIM_COMPLETE.

**Options.** Remembering each refused reclaim and failing the second OPEN was dropped: as we understand
`nfs4_do_reclaim`, the first NFS4ERR_NO_GRACE ends all reclaims, so the server would learn of one file. Failing every
refused reclaim would break the open files of a laptop that had no lock and slept through a restart. For the restart, an
earlier attempt made other clients wait for the resends, which testers found worse than 0.3.0.

**Fix.** A Linux client's first lock stores a lock user record, which outlives its client ID and is erased after one to
two leases without a lock. With it, a refused reclaim of an open gets NFS4ERR_IO, and Linux gives the open up. After a
granted reclaim, the client has a resend window in which an unlocked write fails if another client has locked or
rewritten the bytes.

**Tests.** `LinuxRecoveryTest`, `RevokedClientNeitherResendsItsWritesNorReclaimsItsLock`. The three original scripts
pass with Linux 6.12.

**Cost.** A log sync at a host's first lock. A revoked host loses all its open files. A new buffered write then fails
with `EBADF`, where it was `EIO`; `FailsWritesAfterRevocation` failed for that reason, and accepts both. In the window,
an intended unlocked overwrite fails too.
