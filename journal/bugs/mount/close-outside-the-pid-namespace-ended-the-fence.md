# Any close outside the PID namespace ended the fence

**Found by:** Reading; now fault 1.17. After a child of a fenced process had exited, that process overwrote the next holder's file.

**Cause:** All such callers have the ID 0, so the child's close counted as the locker's.

**Fix:** For them only the lock's own end counts: a close by its POSIX owner, or the release of its description.

**Tests:** `mount/close-from-another-pid-namespace-ends-fence`.

**Cost:** All of those callers stay fenced until then.
