# Other groups refused the server's own mount (7.4)

**Found by** reading, during the first fix of 7.4. Calls on the mount hung if a group had another secret and client rules, or
if `allow_network` omitted the mount's host.

**Cause.** The mount's key was symmetric, and the network was checked before the key.

**Fix.** The group's secret now gives an X25519 key pair. A member with a mount publishes the public key and its interface
addresses in etcd, so a reader of etcd gains nothing. Mount and server exchange public keys in LIST_MEMBERS, and their shared
secret keys TLS. A published address may connect, and is closed at its first record unless that offers a known key.

**Tests.** `cluster/server_mount_is_refused_by_client_rules` with `--separate-secrets` and with `--unlisted-host`.

**Cost.** Each member reads one more etcd key a second. Whoever can write etcd can admit a mount, as they could already
replace the shared rules. An address behind NAT must still be listed.

**No fix exists for the upgrade.** An independent model tester of upgrades found that a rolling upgrade with client rules still costs that
mount its locks. A mount of 0.3.0 has no key, and a primary of 0.3.0 accepts none. `group/upgrade_revokes_host_mount` is the open case.
