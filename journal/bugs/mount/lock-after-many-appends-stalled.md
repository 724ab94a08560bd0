# One lock after appends to many files stalled for a minute (62.17)

**Found by:** An independent model tester of the mount, with 700 journals and 18,000 open files. The mount had 1,400 threads.

**Cause:** A round started all refreshes at once, with two threads each. The grant then scanned the locker's descriptors once for each unfinished one.

**Fix:** A group runs 32 refreshes of files without pages at a time; one that has run for 1 s no longer counts. A grant makes at most one scan.

| The mount's CPU time in s, and its threads after the grant | 700 journals | 7,000 journals |
|---|---|---|
| 0.5.0 | 1.2, 713 | 63 when the lock timed out at 60 s |
| Now | 0.7, 84 | 9.4, 92 |

The tester's lock takes 0.4 to 0.6 s.

**Tests:** `mount/lock-after-appends-to-many-files-stalls`, and `CacheCoherenceTest.ManyChangedFilesNeedFewTasksAtOnceAndAtMostOneScan`.
