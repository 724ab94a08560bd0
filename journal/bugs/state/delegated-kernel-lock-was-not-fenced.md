# A kernel client's local lock left it unfenced (9.18)

**Found by** an independent model tester of the fence, with Linux 6.12. With `--delegate-to-all-clients`, a revoked client overwrote the file
that its delegated lock had guarded.

**Cause.** Only a LOCK made a client a lock user, so it got NFS4ERR_NO_GRACE and opened the file again.

**Fix.** A delegation makes it one too, for as long as it has any.

**Test.** `wire/delegated_kernel_lock_is_not_fenced`.

**Cost.** With that option, a revoked kernel client loses its open files even if it never locked.
