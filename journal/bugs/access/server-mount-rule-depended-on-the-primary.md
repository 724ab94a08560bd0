# The rule of `serve --mount` applied only on its own member

**Found by** a model tester of the clients (71.1).

**Symptom.** With `network = "unix"` and `read_only = true`, the mount could write after a switchover. With `root_squash = false`, root's job then got `EACCES`.

**Cause.** On other members the mount connects with its key, and a key bypassed all rules.

**Fix.** A peer with a mount key is matched as a client of the member's own `nfs.sock`, and has full access only if no rule matches that.
The key does not name its member, so a rule with `unix:PATH` needs the same data directory on all of them.

**Cost.** None measured. The restrictions of such a rule now apply in other groups' volumes too.

**Test.** `cluster/server_mount_rule_depends_on_primary`, also with `--job-as-root`.
