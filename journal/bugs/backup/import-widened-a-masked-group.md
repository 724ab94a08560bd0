# An import from NFSv4 widened a masked group

- **Fault:** 67.7, found by the model tester "assumptions".
- **Cause:** An NFSv4 ACL without named entries was taken for a restatement of the mode, whatever it allowed.
- **Fix:** The import converts it with the server's own code, and narrows the mode to the result.
- **Tests:** `SourcePermissionsTest`, whose "trivial" ACL was a denial and so asserted the fault; `wire/import_widens_masked_nfs4_acl`.
