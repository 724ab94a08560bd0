# Under `map_to_user`, a user with another local ID cannot append to its own file (open)

**Found by** model testers (90.5).

**Symptom.** Local user 1000, mapped to 1017, creates a file with mode 0644. Its next open for writing gives `EACCES`. With the local ID 1017 it succeeds.

**Cause.** The mount uses `default_permissions`, so the kernel compares the local ID with the owner 1017, and sends no request.

**Options.** None was built.

| Option | Why not |
|---|---|
| No `default_permissions` under such a rule | Nothing would check the open of a FIFO or a socket (`design/mount/acls.md`). The option is fixed at mount time, and rules are reloaded. |
| Show the mapped user's files as the caller's | The kernel caches one owner for all local users. |
| A mount option that translates IDs | Right, but a new feature that also covers groups, ACLs and `chown`. |

**Test.** `mount/mapped_user_cannot_append_to_own_file`, an expected failure.
