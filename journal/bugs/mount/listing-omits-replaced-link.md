# A listing omitted a symbolic link that was being replaced

**Found by.** An independent model tester of the mount.

**Symptom.** A name that existed throughout was missing from some listings.

**Cause.** READDIR skipped an entry whose file was deleted before its attributes were read. Only replaced
regular files are kept for a while.

**Fix.** It looks the name up again.

**Tests.** The fault case 4.5 `listing-omits-replaced-symlink`.

**Cost.** None.
