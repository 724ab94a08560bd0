# A detached mount unmounted its successor

**Found by.** An independent model tester of the clients and the mount.

**Symptom.** After `umount -l` and a new mount, SIGTERM to the old process detached the new mount. Later files
went to the local directory.

**Cause.** libfuse unmounts by path.

**Fix.** If the path leads to another device, the process only ends its own connection.

**Tests.** The fault case 4.18.

**Cost.** None.
