# On a kernel client, a lock guards only its own file (9.22)

**Found by** an independent model tester of the fence, with Linux 6.12. A buffered write under a lock in another file
arrived after the unlock, and overwrote the next holder's data. Reads under that lock were stale.

**Cause.** In `fs/nfs/file.c`, `do_unlk` and `do_setlk` write back and revalidate only `filp->f_mapping`, the locked file.
The version that was read is older than 6.12, which behaves alike.

**No fix exists.** At the LOCKU, the dirty page has caused no request, and neither does a cached read. The later WRITE has
the open's stateid, as an ordinary unlocked write does. Refusing it would refuse those too.

**Test.** `wire/kernel_guard_lock_skips_write_back` stays open. It replays Linux's requests with a raw client.

**Later.** With the mount option `write=wait`, `nfs_file_write` returns only after the write-back, so no dirty page outlives the
lock. `WriteWaitSendsAWriteBeforeTheUnlockOfItsGuard` passes with Linux 6.1 and 6.12. Cached reads and mappings are unchanged.
