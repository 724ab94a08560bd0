# Truncations on two mounts delayed unrelated locks for seconds (73.3)

**Found by:** An independent model tester of the fixes of 62.4 and 62.11, which caused it. Four processes on each of two mounts kept truncating one file. A lock in another file took up to 7.6 s.

**Cause:** Grants and acknowledgements waited for a deferred size. Its update needed the inode's lock several times, each time behind all queued truncations, which waited for the other mount's update.

**Fix:** A successful truncation that was sent after an update began supersedes that update's size. The next SETATTR shows that the kernel has taken it, and releases the waiters; cached pages must still be dropped.
A newer update is no longer merged into one that such a truncation will supersede, because the truncation can be older than its change.

**Tests:** `mount/short-page-read-blocks-truncation --writers`; `CacheCoherenceTest.OnlyALaterFinishedTruncationSupersedesAStaleSize`.
The longest lock call fell from 9.4 s to 0.24 s, and the longest truncation from 3.0 s to 0.47 s (one run each at a load of about 190). The tester measured 0.06 s and 0.17 s on 0.5.0.

**Cost:** Each SETATTR examines the list of slow updates, which is usually empty. A stream of `fallocate` or copies supersedes nothing.
