# A rename over a file gave a false EDQUOT

- **Fault:** 68.16, found by the model tester "user".
- **Symptom:** A ledger of 700 KiB could not replace one of the same size in a tree of 1 MiB.
- **Cause:** The check ignored the replaced file.
- **Fix:** It credits that file if this is its last name and no client has it open or may reclaim it. An open one goes on counting, so crediting it would let a user exceed the limit without a bound.
- **Test:** `operator/rename_over_file_is_refused_by_quota`.
