# `ESTALE` from `chmod`, `truncate` and `utimensat`

**Found by.** An independent model tester of the mount.

**Symptom.** They failed on a lock file that another client kept creating and removing.

**Cause.** The file was removed between the LOOKUP and the SETATTR, and the kernel repeats a path only once.

**Fix.** A removed regular file that is not open is answered from its last attributes, as other types were.
The call then counts as made just before the removal. An OPEN still gets `ESTALE`, which `O_CREAT` needs.

**Tests.** The fault case 4.5 `estale-from-path-calls`.

**Cost.** One copy of the attributes for each regular file that the kernel knows.
