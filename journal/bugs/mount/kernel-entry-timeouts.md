# A name stayed absent after another client had created it

**Found by.** An independent model tester of the mount.

**Symptom.** `ENOENT` for an existing file, after a low-priority process on a busy core had looked it up.

**Cause.** The kernel counts an entry's timeout from when the caller runs again, and the mount assumed that
this took at most as long as the timeout.

**Fix.** Entries have no timeout. The mount answers each LOOKUP from its own cache, which the server recalls.

**Tests.** The fault case 4.5 `stale-name-with-busy-cpu`.

**Cost.** A LOOKUP and a GETATTR from the kernel for each directory of each path, but no round trip. Other
clients' changes no longer wait for the kernel's entries to expire.
