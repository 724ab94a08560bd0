# One blocked write delayed the locks of other files

**Found by:** An independent model tester of the mount (fault 3.17). A lock waited for as long as a write to another file did.

**Cause:** The waits for an inode's lock shared 19 serial queues.

**Fix:** Each file has its own, which does not count towards the limit on threads.

**Tests:** `mount/blocked-write-delays-locks-of-other-files`. In 4 of 32 runs the desktop held no ranges when it was stopped, so no
write waited. The script then repeats its setup, but never its check.

**Cost:** Two threads for each file with such a blocked call.
