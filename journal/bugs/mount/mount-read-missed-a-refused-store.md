# A read missed a refused store

**Found by:** An independent model tester's recorded run (fault 3.19). On a full disk, `pread` returned the bytes from before the
caller's own store.

**Cause:** Only page reads included the refused bytes.

**Fix:** A direct read includes those that were refused when it began.

**Tests:** `mount/read-misses-refused-store`.

**Cost:** None.
