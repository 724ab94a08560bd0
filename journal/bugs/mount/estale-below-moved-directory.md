# Opens below a moved directory gave `ESTALE` (62.20)

**Found by:** An independent model tester of the mount: 45% of them, beside unrelated renames.

**Cause:** The kernel cannot move an entry during a rename between directories, and repeats a path only once. The moved directory got a new node ID in that repetition, so its subdirectory had moved too.

**Fix:** The mount remembers the calls that have used their repetition. In those, a moved directory further down the path gets a new node ID at once.

**Test:** `mount/estale-below-moved-directory`.
