# `revoke --pid` hit a process with a reused ID (62.25)

**Found by:** A model tester. A shell's `flock` is listed under its exited helper's ID. The revocation failed every call of a later job with that ID.

**Cause:** Lockers were identified by number alone.

**Fix:** In part. The mount keeps the time of each ID's latest request, and spares a process that started after all of them.

**Open:** If the later job has locked too, the ID names two holders. The server waits for all owners with that ID, and revokes the whole mount after a lease otherwise,
so the mount cannot choose one. The command would have to name an owner.
A refusal would have to come from the mount too, since the server cannot tell the two processes apart, but the library answers the callback before the mount sees it. Neither was built.

**Test:** `mount/process-revocation-hits-reused-pid --no-lock`. Without the option it is open.
