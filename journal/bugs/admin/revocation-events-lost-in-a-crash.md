# A crash lost the events of revocations and commands (67.14)

**Found by** a model tester. With a blocked `audit.log`, a revocation and `delete-snapshot` survived SIGKILL, and their events did not.

**Cause.** Only the events of [file changes](audit-events-lost-in-a-crash.md) were in the store.

**Fix.** A revocation puts its line there just before it erases the client's record, and a command before it runs. These rows depend on no
file, so recovery always keeps them. They go to the audit thread at once, as before, so that a stalled store does not hide a command.

A revoked client can have 100,000 files, and the row is written under its mutex. So the row has no `files`: the audit thread appends
the paths, and recovery compares lines without that member.

**Cost.** Two log entries for each such event, and no further sync. A recovered revocation lacks `files`. The last second's events can
appear on two members after a failover. A command on a standby has no store to use.

**Tests.** `wire/crash_loses_revocation_event`, also with `--command`.
