# A standby trusted a primary without its lease (7.13)

Found by an independent model tester of replica groups. A standby that was cut off together with the previous
primary wrote a stale backup with status 0. Another reported `health` ok while nobody served.

**Cause.** Any heartbeat of the named primary counted as proof of service.

**Fix.** A heartbeat says whether its sender holds the lease. Backups need one that does, and `health` fails
after a lease without one.

**Tests.** `group/stale_backup_in_minority`, `GroupMemberTest.AStandbyReportsAPrimaryWithoutItsLease`

**Cost.** None. A primary of 0.3.0 sends no such field, and is trusted as before.
