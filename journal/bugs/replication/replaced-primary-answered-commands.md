# A replaced primary answered administration commands

Found by an independent model tester of replica groups. A primary that was cut off reported a successful
`revoke`, listed a snapshot that the group lacked, and told `admin --cluster locks` that a locked file had no
holder.

**Cause.** Commands checked that a server was attached, not that it held its lease.

**Fix.** The two slots from which commands get the server and the store require the lease. A cluster command
skips a suspended member.

**Tests.** `group/revoke_on_isolated_primary`, `group/uncommitted_snapshot_is_listed`,
`cluster/cluster_admin_asks_a_replaced_primary`

**Cost.** Locks cannot be listed while the group does not serve.
