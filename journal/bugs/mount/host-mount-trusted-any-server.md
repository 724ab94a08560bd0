# The server's own mount trusted any server, and depended on its data directory

Three faults of `serve --mount` that an independent tester found in 0.4.0.

**12.1.** The mount offered its key, and used TLS if the server answered with one. It accepted every key, and no key. A single
server with a restored backup at a member's address took its writes. Now each TCP connection needs TLS with the mount's own group
key, or with one that its server has read from etcd. A group used to publish its key only if it had a mount; now each does.
The keys are in a second file, `mount.key.servers`, because a different thread writes them, and a start without etcd must not erase
them. Accepting the first key seen for each group was rejected: a mount's first connection can be the wrong one.

**12.4.** The mount reread `mount.key` at each connection, to follow a single server's conversion into a member. With the disk gone
it had no key. It still rereads both files, but a missing one keeps its last contents.

**12.3.** A server recognized its running mount by a lock file in the data directory. With an emptied directory it mounted over it.
A job then had its guard on one mount and its mapped ledger on the other, and half of 20 locked updates were lost. Now the
server also asks the mountpoint's record, which the mount process keeps locked. Asking the mount itself was rejected, because
any request waits while the group is down. `rangefs mount` also refuses to cover a running mount, which covers one without a record.

A comma or `:/` in the data directory's path cannot be passed in the mount's address, and made the mount fail in a loop. The
server now refuses it at the start.

**Tests.** `group/host_mount_accepts_other_server`, `group/host_mount_accepts_unlisted_key`,
`group/host_mount_outlives_member_disk`, `group/emptied_member_stacks_second_mount`, `ServeMountOptionTest`
