# A kernel client with parked writes survived its revocation (9.20)

**Found by** an independent model tester of the fence, with Linux 6.12. After `admin revoke`, its `fsync` and later writes succeeded, over the
next holder's data.

**Cause.** The parked writes got NFS4ERR_EXPIRED. Linux then opened the file again without a reclaim that the server could refuse.

**Fix.** A Linux client gets NFS4ERR_DELAY in place of that status. Its retry fails at SEQUENCE, and it tries to reclaim.

**Test.** `wire/parked_kernel_writes_survive_revocation`.

**Cost.** It learns of the revocation one retry later.
