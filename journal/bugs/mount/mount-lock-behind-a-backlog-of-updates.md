# A lock waited behind a growing backlog of size updates

**Found by:** An independent model tester of the mount's fixes (fault 3.28, severity 3). Three mounts that truncated and allocated
one file, one of them 4 ms away, made 250 changes in 12 s instead of 24,000, with stalls of 1 s.

**Cause:** There were two effects. The lower rate is the recorded cost of 3.9: each change of the size waits for three round trips
to every mount that can read the file. Plain use pays it. Beside a mount 4 ms away that did the same, with a readable open, a mount
made 192 appends in 5 s instead of 7,480, and 91 rewrites instead of 1,597. No such call took over 0.9 s.

Stalls reproduced only in locks, and also on bf29843. With cached pages, an update leaves its round after 10 ms, so updates arrived
faster than each could get the inode's lock. A grant waited for all of them, and so until the truncations ended.

**Fix:** An update that ran wholly under the inode's lock finishes all earlier slow updates of its file. A deferred update takes
that lock once it is 100 ms old.

**Test:** `mount/lock-starves-behind-truncations`. Without the fix, the lock took over 30 s in 3 of 3 runs.

**Cost:** None measured. In 12 s of continuous truncation and allocation on a busy host, the longest lock call fell from 11.8 s to
0.5 s with two mounts. With three mounts, six such loops and six competing lockers, it is still 4 s.
