# A page read deadlocked with the mount's report of a size (78.2)

**Found by:** A model tester. A stress of locks, mappings and `ftruncate` on two mounts hung in 3 of about 30 runs. 0.5.0 does not have it.

**Cause:** A short READ waits for a task that reads the kernel's size. Two independent counters selected the queues of such tasks and of those that set the size, so it could be queued behind a report that waited for the READ's own page.

**Fix:** Tasks that read the size have their own range of queue IDs. One shared counter would still have collided after 2,048 tasks. It costs nothing.

**Test:** `mount/page_read_deadlocks_with_size_report`, in which 3 of 8 calls hung.
