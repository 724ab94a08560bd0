# An inherited DENY entry was ignored

- **Fault:** 68.7, found by the model tester "assumptions".
- **Cause:** A class without an inherited entry copied its permissions from the access ACL, past the denials. A mask of `--x` also became empty under mode 0666, which disables named entries.
- **Fix:** The copied permissions are evaluated as a last ALLOW entry. The mask of a default ACL includes the permissions of other users.
- **Tests:** `Nfs4AclTest.AnInheritedDenial*`, `wire/inherited_denial_is_ignored`.
