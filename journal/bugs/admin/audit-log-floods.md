# Refused reclaims filled the disk, and a full audit queue hid removals

**Found by** an independent model tester of the wire protocol. A read-only client wrote 471 MiB of `audit.log` in
24 s. With the queue full, 20 of 20 removals were in no log.

**Cause.** Refused reclaims bypassed the counting of repeated refusals, and a full queue dropped events silently.

**Fix.** `AccessAudit` counts them like other refusals. While the queue is a quarter full, REMOVE, RENAME, SETATTR and
a creating OPEN get NFS4ERR_DELAY. An event that still finds it full goes to the server's log.

**Tests.** `wire/refused_reclaims_fill_disk`, `wire/audit_queue_drops_removal`, `wire/audit_backlog_delays_changes`.

**Cost.** Those operations cannot outrun the audit log's disk.
