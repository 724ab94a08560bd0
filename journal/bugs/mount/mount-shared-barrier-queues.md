# One blocked write delayed the locks of other files

**Found by:** An independent model tester of the mount (fault 3.17). A lock waited for as long as a write to another file did.

**Cause:** The waits for an inode's lock shared 19 serial queues.

**Fix:** Each file has its own, which does not count towards the limit on threads.

**Tests:** `mount/blocked-write-delays-locks-of-other-files`.

**Cost:** Two threads for each file with such a blocked call.
