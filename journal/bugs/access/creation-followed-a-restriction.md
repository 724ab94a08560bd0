# A file appeared after its directory's restriction had returned

- **Fault:** 68.11, found by the model tester "access".
- **Cause:** OPEN read the directory's permissions before it took the namespace mutex.
- **Fix:** `CreateMutation` reads them again under the mutex, for every caller.
- **Test:** `wire/creation_follows_restriction`.
