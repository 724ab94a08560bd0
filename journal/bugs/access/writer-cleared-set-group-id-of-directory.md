# Any writer could clear the set-group-ID bit of another user's directory

- **Fault:** 68.10, found by the model tester "access".
- **Cause:** The exception for clients that clear set-ID bits before a write did not test the file's type.
- **Fix:** It applies to regular files only.
- **Test:** `wire/writer_clears_set_group_id_of_directory`.
