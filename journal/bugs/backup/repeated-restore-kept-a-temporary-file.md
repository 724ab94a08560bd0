# A repeated restore kept the interrupted one's temporary file

- **Fault:** 67.10, found by the model tester "operator".
- **Cause:** Only the creation of a missing name removed its temporary file, and a program had created the name meanwhile.
- **Fix:** The plan notes each temporary name in the listing, and a step removes it unless another restore has it locked.
- **Test:** `operator/repeated_restore_keeps_temporary_file`.
