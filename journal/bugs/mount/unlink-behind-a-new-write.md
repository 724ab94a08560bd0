# An `unlink` behind a new write blocked its directory

**Found by.** An independent model tester of the mount.

**Symptom.** Other names waited for as long as that write waited for a stopped client.

**Cause.** The mount restarted the call, so that it waits without the directory's lock, only if the write was
100 ms old.

**Fix.** Any pending change of the file restarts a removal or a rename. A link keeps the 100 ms: in a stress test
without them, 3 of 42 links to an existing name gave `ESTALE` instead of `EEXIST`, because the kernel does not restart
that lookup.

**Tests.** The fault case 4.10 `unlink-behind-new-write-blocks-directory`.

**Cost.** A removal or rename during a write to the file resolves its path twice.
