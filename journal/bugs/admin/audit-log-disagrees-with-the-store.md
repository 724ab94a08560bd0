# The audit log disagreed with the store after a crash (19.2)

**Found by** an independent tester, who killed the server 12 times under renames and removals. Two of three runs had two events for
one call, and one had an invalid line. The third fault was found by reading.

| Fault | Cause | Fix |
|---|---|---|
| An event of a change that the crash undid | The line was queued when the change was made, and often written before the store's sync. | It is queued once the change is durable. If the server ends before that, the [row](audit-events-lost-in-a-crash.md) decides. |
| A partial line, at which `jq` stops | SIGKILL can interrupt a long write. Recovery added a newline after it. | A starting server truncates the file to its last newline. The row supplies the whole line. |
| A failed append or sync lost the event | The rows were erased whenever no sync was pending. | Only a successful sync releases the rows of the lines that it covers. |

**Rejected, by reasoning.** Retrying while the server runs. After a failed sync the lines must be appended again, so a file that
never syncs would grow every second. The rows wait for the next start or failover instead, and take memory until then.

**Tests.** `AuditRecordTest.AnEventReachesTheObserverOnlyOnceItsChangeIsDurable`, and `wire/failed_audit_append_loses_event`, also
with `--partial-line`. The failed sync has no test.

**Cost.** One more store callback for each audited change; not measured.
