# `recall` and `locks` on a symbolic link reported success

- **Fault:** 67.15, found by the model tester "user".
- **Cause:** The link was listed like an empty directory.
- **Fix:** The commands refuse it, and ask for its target. A target can be absolute on the client, so the server cannot follow it.
- **Test:** `operator/recall_of_symbolic_link_succeeds`.
