# `lockf(F_TEST)` missed an OFD lock of its own process (62.23)

**Found by:** A model tester.

**Cause:** `F_GETLK` reported the locker's ID, which the C library takes for the caller's own POSIX lock. Linux reports -1, which FUSE cannot express.

**Fix:** The ID is 0 if the holder is the caller's process, and that holds a lock which is not known to be a POSIX one. Other processes still get the locker's ID.

**Test:** `mount/lockf-test-misses-own-description-lock`.
