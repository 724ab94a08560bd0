# `fchmod` passed through a fenced descriptor

**Found by:** An independent model tester of the mount, as part of fault 1.11. A process that had no lock changed the mode of the
next holder's file.

**Cause:** The kernel names no descriptor in a change of the mode, owner or times.

**Fix:** If the file has a description from before a revocation, such a change fails in each process that has the file open
and can have that description.

**Tests:** `mount/fchmod-by-process-without-lock`.

**Cost:** That process's `chmod` by path fails too, until it closes the descriptor.
