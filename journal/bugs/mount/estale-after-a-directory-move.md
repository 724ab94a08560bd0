# `ESTALE` for a path through a directory that another client had moved

**Found by.** An independent model tester of the mount.

**Symptom.** About half of such opens failed while another process was creating files in the old parent.

**Cause.** The kernel moves its entry only if it can lock the old parent without waiting, and tries twice.

**Fix.** A successful move is followed by that thread's GETATTR of the directory. If a second LOOKUP comes
instead, the directory gets a new node ID.

**Rejected.** A new node ID after every move, which would always have that cost.

**Tests.** The fault case 4.5 `estale-after-directory-move`.

**Cost.** In that case, `getcwd` of a process that was already in the directory keeps the old path, or fails.
