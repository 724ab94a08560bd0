# `mv` of a volume's root deleted its files under their lockers

- **Fault:** 66.2, found by the model tester "cluster".
- **Cause:** The rename gave `EXDEV`, at which `mv` copies and removes.
- **Fix:** It gives `EPERM`, also if the target is in another volume of that group.
- **Remains:** A target on another group gives `EXDEV` in the client, as for every directory, and as between any two file systems.
- **Test:** `cluster/mv_of_volume_root_empties_it`.
