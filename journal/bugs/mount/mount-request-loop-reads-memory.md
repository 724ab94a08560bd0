# The request loop waited for its caller's memory

**Found by:** An independent model tester of the mount. The whole mount hung when one thread called `writev` and another
`mmap`.

**Cause:** `process_vm_readv` waits for the address space's lock or for a page, and both can wait for the request loop.

**Fix:** Worker threads do all access to a caller's memory. The loop reads only `/proc/TID/syscall`. Requests that still
wait for a timer are answered at shutdown.

**Tests:** `mount/writev-during-mmap-deadlock`, `mount/program-on-mount-deadlock`.

**Cost:** A thread handoff for each vectored append, and for each lookup whose path is read as a hint.
