# A crash lost the last audit events (9.10)

**Found by** earlier work. With a blocked write of `audit.log` and SIGKILL, a removal survived and its event did not.

**Cause.** Another thread writes the events, and syncs them once a second. No reply waits for it.

**Fix.** `apply_mutation` puts the event's line into the store, as an `AuditEventRow`, just before the change. The log is
ordered, so a change that survives a crash or a failover has its event. The audit thread erases the row after it has synced
`audit.log`. A new server instance appends the rows that it finds before it serves.

- A change that the store refuses erases its row, under the same mutex.
- A crash can fall between the row and its change. The row has the change attribute of the file or directory from before the
  change, so recovery erases a row whose file still has that value. Recovery runs before anything else changes the store.
- Recovery skips the lines that the last 4 MiB of the file already have. A new primary has another file, so the last second's
  events can be on both members. They have the same `id`.

**Options.**

| Option | Why not |
|---|---|
| Wait in `record_file_change` until the event is written | Tried first. The change is logged by then, so the case still lost the event, and `wire/audit_backlog_delays_changes` got no reply, because a blocked audit log stopped the event loop. |
| Delay only the reply until the file is synced | An unacknowledged change can survive without its event, and the client's repetition is then answered from the call record. |
| Park the change until its event is synced | Reasoned, not built. Each removal, rename and `chmod` takes two syncs in series. The event precedes a change that can still fail, such as `rmdir` of a directory with entries, or whose `old_size` has changed by then. And it is lost with the primary's disk. |

**Also found.** The writer never synced the directory of a new `audit.log`, nor a file that was rotated within the second before
its sync. It does both now.

**Not covered.** The events that describe no change of a file, such as refusals, are still only synced within a second.
[Revocations and commands](revocation-events-lost-in-a-crash.md) followed later.

**Tests.** `wire/crash_loses_audit_event`, which fails on 0.4.0, and `AuditRecordTest`.

**Cost.** Two small log entries for each audited change, and no further sync of the store. The event is formatted on the event
loop instead of the audit thread. Writes, creations and locks have no event.
