# A crash loses the last audit events (9.10)

**Found by** earlier work. With a blocked write of `audit.log` and SIGKILL, a removal survived and its event did not.

**Cause.** Another thread writes the events, and syncs them once a second. No reply waits for it.

**Failed attempt.** `record_file_change` waited until its event was written. The case still lost the event, because the change is
logged by then, and `wire/audit_backlog_delays_changes` got no reply, because a blocked audit log stopped the event loop.
The event would have to be
part of the change's log record, which changes the log and the replication protocol.

**Test.** `wire/crash_loses_audit_event` stays open.
