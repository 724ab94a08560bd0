# The server's own mount lost its locks at a failover

Found by an independent model tester of replica groups. After a single server became a group, or with
`require_tls` or client rules, the mount of `serve --mount` hung at any failover, and its locks passed on.

**Cause.** The mount outlives its server, and one with only a Unix socket learned no members. Over TCP it had
no certificate and no exemption from the rules.

**Fix.** A member writes `mount.key`, derived from the group's secret. The mount reads it at each connection,
then learns the members, and starts TLS with that pre-shared key. The key's ID travels in LIST_MEMBERS, which
0.3.0 ignores, so a rolling upgrade needs no second connection. A member refuses to adopt a Unix-only mount of
0.3.0. A key in etcd would also cover groups with different secrets, but would give every reader of etcd full
access.

**Tests.** `group/host_mount_after_conversion`, `group/host_mount_with_access_control`,
`group/earlier_host_mount_blocks_conversion`, `group/wrong_mount_key_is_refused`,
`cluster/server_mount_is_refused_by_client_rules`

**Cost.** The mount encrypts its traffic to other members. A mount that 0.3.0 started must be remounted.
