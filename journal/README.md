# Journal

`design/` has one entry for each key decision, with the options, their numbers and what failed.
`measurements/` has the runs behind the manual's figures, and `bugs/` the cause and fix of each bug.
An entry describes the code of its time. The commits that it cites between c42fb8ad and d76fb8c7
were squashed into d76fb8c7, and are not in the history.
`scripts/index-journal` generates this page.

## design/access

- [POSIX ACLs and extended attributes](design/access/acls.md)
- [Client rules, local users and reload](design/access/client-rules.md)
- [The cost of TLS in the close](design/access/tls-cost.md)

## design/admin

- [Review of administration, backup and restore](design/admin/administration-review.md)
- [Administration and monitoring](design/admin/administration.md)
- [Packaging](design/admin/packaging.md)
- [`admin top` samples on demand](design/admin/top.md)

## design/backup

- [A backup that reports success restores](design/backup/backups-that-restore.md)
- [Incremental backups, and restoring into a running server](design/backup/incremental-backup-and-restore.md)
- [Retained snapshots](design/backup/snapshot-retention.md)
- [Snapshots, backup and import](design/backup/snapshots-and-backup.md)

## design/client

- [Keeping the cache across handoffs](design/client/client-cache-revalidation.md)
- [The client's cache](design/client/client-cache.md)
- [What a revoked client may still do](design/client/client-fencing.md)
- [What one client can make the server hold](design/client/client-limits.md)
- [The clients' time for each message](design/client/client-message-cost.md)
- [Speed of the client library](design/client/client-performance.md)
- [Review of the client cache, range delegations and the delegation table](design/client/client-review.md)
- [Unstable writes in the client](design/client/client-unstable-writes.md)
- [Updates of cold data](design/client/cold-updates.md)
- [Lock-and-read and write-and-unlock](design/client/combined-calls.md)
- [Deadlock detection](design/client/deadlock-detection.md)
- [Calls that take effect once](design/client/exactly-once.md)
- [A failed call has no later effect](design/client/failed-calls.md)
- [C API and Python package](design/client/language-bindings.md)
- [36,000 clients that start within 3 s](design/client/mass-start.md)
- [One path for the library's mutations](design/client/mutation-tokens.md)
- [The library supports servers from 0.4.0 on](design/client/oldest-supported-server.md)
- [Scans, and jobs that visit many small files](design/client/scan-windows.md)
- [One barrier between a lock and the writes that it guards](design/client/write-barrier.md)

## design/cluster

- [A mount's lock in one group, and its files in the others](design/cluster/change-leases.md)
- [A kernel client's unlock without etcd and unused groups](design/cluster/direct-drains.md)
- [A clerk's first use of a volume](design/cluster/first-use-of-a-volume.md)
- [Shared client rules must fail closed](design/cluster/shared-rules.md)
- [Volumes](design/cluster/volumes.md)

## design/mount

- [ACLs on the mount](design/mount/acls.md)
- [Direct reads at a queue depth above 1](design/mount/asynchronous-direct-io.md)
- [The CPU time of a desktop's mount](design/mount/cpu-time-of-a-desktop.md)
- [Finding and ending a wait](design/mount/finding-a-hang.md)
- [Bulk tools through the mount](design/mount/mount-bulk-tools.md)
- [What the FUSE mount caches](design/mount/mount-caching.md)
- [Which kernel copies a mount must refresh](design/mount/mount-change-reports.md)
- [Dispatching FUSE requests](design/mount/mount-dispatch.md)
- [One thread for the mount](design/mount/mount-event-loop.md)
- [The kernel's copy of a file's size](design/mount/mount-file-size.md)
- [Shared mappings through the FUSE mount](design/mount/mount-mmap.md)
- [An independent review of the mount](design/mount/mount-review.md)
- [Waking the mount's callers](design/mount/mount-wakeups.md)
- [Names that another client changes meanwhile](design/mount/name-races.md)
- [The cost of an open through the mount](design/mount/open-cost.md)
- [Opening a file with its lookup](design/mount/open-with-lookup.md)
- [The mount's semantics without FUSE](design/mount/posix-layer.md)
- [One set of possible sizes, and a barrier after each refresh (3.10, 14.1)](design/mount/possible-sizes-and-the-barrier.md)
- [The requests of `tar`, `rsync` and `git`](design/mount/requests-of-ordinary-programs.md)
- [Mappings after a revocation](design/mount/revoked-mappings.md)
- [A copy stays on the server](design/mount/server-side-copy.md)
- [Shared mappings on request, and SQLite's WAL index in the mount's memory](design/mount/shared-mappings-on-request.md)
- [One slow file and the rest of the mount](design/mount/slow-files.md)
- [The syncs of ordinary programs](design/mount/syncs-of-ordinary-programs.md)
- [A lost lock fences the whole mount](design/mount/whole-mount-fence.md)

## design/replication

- [Why a group's commit took milliseconds on tmpfs](design/replication/commit-latency.md)
- [Commit on a majority](design/replication/commit-on-a-majority.md)
- [A killed primary does not cost a lease](design/replication/exit-notice.md)
- [Stalls that were longer than a failover](design/replication/failover-stalls.md)
- [Repairing a snapshot history](design/replication/history-repair.md)
- [How clients learn a group's members](design/replication/member-discovery.md)
- [Members of 0.4.0 and later only](design/replication/minimum-peer-version.md)
- [What limits a group between machines](design/replication/replication-data-path.md)
- [Replicas whose log has forked](design/replication/replication-divergence.md)
- [Replication: who commits, who may take over](design/replication/replication-protocol.md)
- [Failover time, standby loss and the cost of replication](design/replication/replication-timing.md)
- [After a restart of every member, an election needs the whole in-sync set](design/replication/restarted-members-wait-for-all.md)
- [Upgrading a group while it serves](design/replication/rolling-upgrade.md)
- [A lease of 400 ms](design/replication/short-primary-lease.md)
- [From one server to a group](design/replication/single-server-to-group.md)
- [One slow member](design/replication/slow-member.md)
- [Clients resume on a connection that they already have](design/replication/standby-connections.md)

## design/server

- [Bounding the memory of connections](design/server/connection-memory.md)
- [Event loop: epoll or io_uring](design/server/event-loop.md)
- [The heap reserve](design/server/heap-reserve.md)
- [Event loops that lose their CPU](design/server/loop-takeover.md)
- [A close on a network that is too slow for it](design/server/network-congestion.md)
- [Bounding the work of one request](design/server/request-cost.md)
- [The server's time for each message](design/server/server-message-cost.md)
- [The server against a bare echo](design/server/server-roofline.md)
- [The storm's CPU time and the loops' order of work](design/server/storm-cpu-time.md)
- [The handoff's tail is CPU scheduling](design/server/storm-latency.md)
- [Which scheduling heuristics still pay](design/server/transport-scheduling.md)

## design/state

- [Getting a recall to a live holder](design/state/callback-delivery.md)
- [Which clients the server keeps](design/state/client-retention.md)
- [The client's protocol state](design/state/client-state.md)
- [Who gets a delegation](design/state/delegation-eligibility.md)
- [Directory leases](design/state/directory-leases.md)
- [Entry leases](design/state/entry-leases.md)
- [One version of the private extensions](design/state/extension-version.md)
- [The handoff in the callback's reply](design/state/handoff-in-the-reply.md)
- [The server as witness for its own host's mount](design/state/host-witness.md)
- [Draining a kernel client before its lock passes on](design/state/kernel-client-drain.md)
- [One guard for the Linux kernel client](design/state/kernel-client-guard.md)
- [What the Linux client does with a write delegation](design/state/kernel-client.md)
- [The messages after a handoff](design/state/later-visits.md)
- [Fair blocking locks over a polling protocol](design/state/lock-fairness.md)
- [Lock table](design/state/lock-table.md)
- [One path for mutations on the server](design/state/one-path-for-mutations.md)
- [Parking a conflicting request, or answering NFS4ERR_DELAY](design/state/parking.md)
- [Per-file grace and what is recorded](design/state/per-file-grace.md)
- [Releasing a killed program's locks](design/state/proof-of-death.md)
- [The protocol core: threads, waiting and time](design/state/protocol-core.md)
- [Range delegations](design/state/range-delegations.md)
- [What authorizes a reclaim](design/state/reclaim-authorization.md)
- [Reclaim bounds](design/state/reclaim-bounds.md)
- [The time from a new primary to its clients' first lock](design/state/reclaim-latency.md)
- [When to delegate a file again](design/state/redelegation.md)
- [Opening a name that is being replaced](design/state/replaced-files.md)
- [Per-file mutexes or sharded ownership](design/state/state-ownership.md)
- [A log position names one state](design/state/unique-positions.md)
- [One lease for the whole call](design/state/wait-bound.md)
- [Taking the log's sync out of the handoff](design/state/wildcard-records.md)
- [The desktop as witness of the visitor's entry](design/state/witnessed-opens.md)

## design/storage

- [The block store](design/storage/block-store.md)
- [Commit latency while checkpoints run](design/storage/checkpoint-latency.md)
- [The rate of locked durable updates](design/storage/durable-update-rate.md)
- [An epoch ID also records where the previous epoch ended](design/storage/epoch-ends.md)
- [A random ID for each epoch](design/storage/epoch-ids.md)
- [One log with group commit](design/storage/group-commit-log.md)
- [A log that grows with the store](design/storage/log-growth.md)
- [Nearly full disks, and file systems without non-blocking reads](design/storage/nearly-full-disks-and-zfs.md)
- [A commit takes one sync](design/storage/one-sync-commit.md)
- [Writers past the store's capacity](design/storage/ordered-write-admission.md)
- [The store during the storm](design/storage/peaks-of-load.md)
- [Exact usage, quotas, and space for overwrites](design/storage/quotas.md)
- [Scattered updates of large files](design/storage/scattered-updates.md)
- [`.snapshot`, schedules and the space of snapshots](design/storage/snapshot-directory.md)
- [A year of snapshots](design/storage/snapshot-history.md)
- [Review of the block store](design/storage/store-review.md)
- [Stalls at 70,000 updates a second](design/storage/sustained-updates.md)
- [Typed tables, and format version 5](design/storage/typed-tables.md)
- [Who waits when the server is overloaded](design/storage/write-priority.md)
- [Writes that outrun the data files](design/storage/write-throttling.md)

## design/testing

- [The schedule of CI](design/testing/continuous-integration.md)
- [Differential test against a local file system](design/testing/differential-test.md)
- [What the history checker records](design/testing/history-checker.md)
- [Keeping the load generator out of the figures](design/testing/load-generator.md)
- [Model checking](design/testing/model-checking.md)
- [Layers in the server and client cores](design/testing/module-layout.md)
- [The FUSE mount's cases on Linux 6.12](design/testing/mount-on-linux-6-12.md)
- [Mutation check of the simulator](design/testing/mutation-check.md)
- [A model test of the manual's procedures](design/testing/procedure-model.md)
- [Independent check of the promises](design/testing/promise-check.md)
- [A close in which desktops read their records](design/testing/record-workload.md)
- [Fixtures instead of builds of old releases](design/testing/release-fixtures.md)
- [Deterministic simulation](design/testing/simulation.md)

## measurements

- [Baseline](measurements/baseline.md)
- [The checks of 0.4.0, and what its fixes cost (10.2, 10.4)](measurements/checks-of-release-0-4-0.md)
- [The checks of release 0.5.0 (10.4)](measurements/checks-of-release-0-5-0.md)
- [The close at the real rate, on separate machines](measurements/close-across-machines.md)
- [The close after the losses of 0.4.0 were closed](measurements/close-after-closing-the-losses.md)
- [The close after the correctness fixes](measurements/close-after-correctness-fixes.md)
- [The close against 0.3.0, with the faster handoff and commit](measurements/close-against-0-3-0.md)
- [Every run of the close in 0.3.0, and why targets were missed](measurements/close-in-0-3-0.md)
- [The close of 0.3.0 against earlier versions](measurements/close-measurements.md)
- [Where a failover in the full storm spends its time](measurements/failover-at-full-size.md)
- [The failover bounds at full load (7.14): shown only on one machine](measurements/failover-bounds-at-full-load.md)
- [The three failures at full size](measurements/failures-at-full-size.md)
- [What each step of the fast failover gained](measurements/fast-failover-figures.md)
- [The figures of 0.5.0](measurements/figures-of-0-5-0.md)
- [The figures of the 0.5.0 release](measurements/figures-of-the-0-5-0-release.md)
- [Faults on separate machines, in 0.3.0](measurements/machine-faults-in-0-3-0.md)
- [Ordinary programs on a mount, against 0.4.0](measurements/ordinary-programs.md)
- [The promise check of release 0.5.0](measurements/promise-check-of-0-5-0.md)
- [The close at ten times the size](measurements/ten-times-close.md)
- [Where the time goes in a group](measurements/where-the-time-goes-in-a-group.md)
- [Where the close's time goes](measurements/where-the-time-goes.md)

## bugs/access

- [Accounts in the rules were resolved once, by the parser (13.4, 13.5)](bugs/access/accounts-were-resolved-once.md)
- [Four gaps in the checks of certificates](bugs/access/certificate-check-gaps.md)
- [A client evicted a kernel client by its owner string](bugs/access/eviction-by-owner-string.md)
- [Execute permission let a user read a snapshot after `chmod go-r` (48.3)](bugs/access/execute-permission-exposed-a-snapshot.md)
- [A forbidden primary group became group 65534](bugs/access/forbidden-group-became-nogroup.md)
- [Without TLS, a client still displaced a kernel client that held locks (9.5)](bugs/access/lock-holder-displaced-without-tls.md)
- [Without `tcp_diag` the server refused every local TCP client (13.7)](bugs/access/missing-tcp-diag.md)
- [A client with a new certificate subject got a permanent error during grace](bugs/access/new-certificate-was-refused-during-grace.md)
- [One host used all client IDs, or all memory for their reply caches](bugs/access/one-host-used-all-client-ids.md)
- [A rule with paths cost links times depth for each request (9.3)](bugs/access/path-rules-cost-links-times-depth.md)
- [A reconnection never ended after `setuid`](bugs/access/reconnection-after-setuid.md)
- [A reconnection during a temporary `seteuid` changed the user for good (19.1)](bugs/access/reconnection-during-temporary-seteuid.md)
- [A relative `unix:` path started at the working directory (9.15)](bugs/access/relative-unix-socket-path.md)
- [Revoking an authority outside `tls_ca` had no effect (9.8)](bugs/access/revoked-unlisted-authority.md)
- [Shared rules could fail to reach the group without an error (12.6, 9.7)](bugs/access/shared-rules-failed-silently.md)
- [An outage of the user database kept local users from reconnecting (9.12)](bugs/access/user-database-outage-blocked-reconnection.md)

## bugs/admin

- [A crash lost the last audit events (9.10)](bugs/admin/audit-events-lost-in-a-crash.md)
- [A restart took audit lines for durable after their sync had failed (44.3)](bugs/admin/audit-lines-after-failed-sync.md)
- [The audit log disagreed with the store after a crash (19.2)](bugs/admin/audit-log-disagrees-with-the-store.md)
- [Refused reclaims filled the disk, and a full audit queue hid removals](bugs/admin/audit-log-floods.md)
- [`mount --daemon` with a closed standard input never reconnected](bugs/admin/daemon-with-closed-input.md)
- [`revoke --pid` missed the `flock` of an exited thread (4.22)](bugs/admin/flock-named-after-a-thread.md)
- [Health was ok on a stalled disk](bugs/admin/health-ignores-stalled-disk.md)
- [`admin locks` named the holder's parent (6.15)](bugs/admin/lock-named-after-the-parent.md)
- [The monitor buffered any request, and six slow peers blocked it](bugs/admin/monitor-requests-without-bounds.md)

## bugs/backup

- [`accept-partial-restore` missed a file's third link (6.40)](bugs/backup/accept-partial-restore-missed-a-link.md)
- [A backup during the migration saved data as a hole](bugs/backup/backup-during-migration.md)
- [A backup kept a restarting server down](bugs/backup/backup-keeps-server-down.md)
- [A stopped standby's backup replaced a newer one](bugs/backup/backup-of-stopped-member.md)
- [A backup after a restart lacked visible unstable writes](bugs/backup/backup-precedes-resends.md)
- [Six slow backups blocked all administration](bugs/backup/backups-block-administration.md)
- [A long chain exceeded the descriptor limit](bugs/backup/backups-exceed-descriptor-limit.md)
- [`check` passed a store with a partly restored file (44.4)](bugs/backup/check-ignored-partly-restored-file.md)
- [`check --skip-data` passed without a readable index (6.12)](bugs/backup/check-skipped-an-unreadable-index.md)
- [A slow full backup replaced the base of a newer increment](bugs/backup/concurrent-backups.md)
- [Backups and snapshots hid that a file was partly restored](bugs/backup/copies-of-partly-restored-files.md)
- [One flipped bit in a backup restored nothing](bugs/backup/damaged-backup-frame.md)
- [A flipped bit in a backup's header or rows restored nothing (6.10)](bugs/backup/damaged-backup-row.md)
- [A damaged frame stalled a live restore](bugs/backup/damaged-frame-stalls-restore.md)
- [One damaged history prevented the restore of a whole snapshot (5.11)](bugs/backup/damaged-history-prevented-restore.md)
- [A damaged index root stalled backups and exports for hours (6.24)](bugs/backup/damaged-index-stalled-backup.md)
- [A restore overwrote a file from a source that lacked some of its blocks (6.17)](bugs/backup/damaged-source-overwrote-file.md)
- [Commands of 0.3.0 reported success for a partly restored file (6.38)](bugs/backup/earlier-commands-ignored-restore-marks.md)
- [`export` could not write paths over PATH_MAX (6.36)](bugs/backup/export-of-long-paths.md)
- [An export hid that a file was partly restored](bugs/backup/export-of-partly-restored-file.md)
- [The export of a stale member exited with 0 (44.2)](bugs/backup/export-of-stale-member.md)
- [`export` dropped a damaged file's intact blocks](bugs/backup/export-stops-at-damage.md)
- [A failed restore of format 1 left a usable empty directory](bugs/backup/failed-version-1-restore.md)
- [An import linked unrelated files](bugs/backup/import-links-reused-inode.md)
- [An import missed the Windows ACLs that the source does not list (44.5)](bugs/backup/import-missed-unlisted-acl.md)
- [`import --overwrite` replaced a locked file](bugs/backup/import-overwrites-locked-file.md)
- [An import split a hard link silently](bugs/backup/import-splits-changed-link.md)
- [An import gave access that the source denied (13.1, 13.2, 13.3)](bugs/backup/import-widened-access.md)
- [Increments and replicas continued an unverified history (6.7)](bugs/backup/increment-on-absent-or-rolled-back-chain.md)
- [An increment succeeded on a base that cannot restore](bugs/backup/increment-on-unusable-base.md)
- [An increment overwrote its own base on a device (44.1)](bugs/backup/increment-overwrote-base-on-device.md)
- [Readers saw an interrupted restore (6.8)](bugs/backup/interrupted-restore-was-readable.md)
- [Messages entered backups](bugs/backup/log-lines-in-backups.md)
- [The wall clock chose between the backups of two histories](bugs/backup/newest-backup-chosen-by-the-clock.md)
- [A newer backup of 0.1.0 was ignored](bugs/backup/newest-version-1-backup-ignored.md)
- [`export`, `backup` and `check` needed a writable directory, and converted 0.2.0 (5.17, 5.21)](bugs/backup/offline-commands-wrote-to-directory.md)
- [A killed backup left its partial file](bugs/backup/partial-backup-files.md)
- [A locking reader saw a half-restored file](bugs/backup/partly-restored-files.md)
- [A repeated import split a hard link](bugs/backup/repeated-import-splits-links.md)
- [A restore refused files that fit in their quota (41.7)](bugs/backup/restore-charged-growth-of-other-trees.md)
- [A full quota refused a restore that only overwrites (41.5)](bugs/backup/restore-counted-zeros-as-growth.md)
- [A restore filled a directory before it made it private (46.1)](bugs/backup/restore-exposed-a-private-directory.md)
- [A restore left earlier data under the current permissions (41.1)](bugs/backup/restore-exposed-data-after-refused-chown.md)
- [A restore that filled the disk left many files partly restored (6.37)](bugs/backup/restore-filled-the-disk.md)
- [A live restore overwrote a renamed file](bugs/backup/restore-follows-renames.md)
- [A restore from a backup left no audit event](bugs/backup/restore-from-backup-was-not-audited.md)
- [`restore --skip-volumes` restored nothing](bugs/backup/restore-ignores-skip-volumes.md)
- [A restored file still gave EIO](bugs/backup/restore-leaves-damaged-holes.md)
- [A restore left two links as two files](bugs/backup/restore-leaves-links-split.md)
- [A repeated restore left directories private to root](bugs/backup/restore-leaves-private-parents.md)
- [A restore misjudged the space that it needs (6.39)](bugs/backup/restore-misjudged-its-space.md)
- [A restore omitted a name in a tree with a quota (41.6)](bugs/backup/restore-omitted-a-link-in-a-quota-tree.md)
- [A restore could not recreate an entry named `.snapshot` (48.2)](bugs/backup/restore-omitted-an-entry-named-snapshot.md)
- [A restore on a full disk destroyed files](bugs/backup/restore-on-full-disk.md)
- [A restore created files that no client can reach](bugs/backup/restore-outside-volume.md)
- [Lost blocks were restored as zeros](bugs/backup/restored-damage-as-zeros.md)
- [A restored file gave EIO once it grew (6.9)](bugs/backup/restored-file-failed-past-its-end.md)
- [A 0.3.0 server gave a restored store no grace period (6.5)](bugs/backup/restored-store-served-by-0.3.0.md)
- [Two clients held one lock after a whole restore](bugs/backup/restored-store-without-grace.md)
- [`export --salvage` exited with 0 after it dropped writes (6.34)](bugs/backup/salvage-exited-with-zero.md)
- [A chain in one pipe restored only its first backup](bugs/backup/several-backups-in-one-pipe.md)
- [A snapshot's backup replaced the base of newer increments (6.35)](bugs/backup/snapshot-backup-replaced-base.md)
- [A huge sparse file prevented a restore](bugs/backup/sparse-file-exceeds-spool.md)
- [A standby's backup did not wait for resent writes (6.13)](bugs/backup/standby-backup-preceded-resends.md)
- [A terminated restore began to overwrite files](bugs/backup/terminated-restore-continues.md)
- [Three faults after a restore (46.2, 46.3, 46.9)](bugs/backup/three-faults-after-a-restore.md)
- [Text after a backup prevented its restore](bugs/backup/trailing-text-prevents-restore.md)
- [An empty store's backup replaced a backup of 0.1.0](bugs/backup/version-1-backup-replaced.md)

## bugs/client

- [The cache kept bytes past the end of a file (11.12)](bugs/client/cache-keeps-hole-of-undone-write.md)
- [A C++ program of 0.3.0 loaded the changed library and crashed (11.10)](bugs/client/cpp-symbol-version.md)
- [No deadlock report beside a timer thread (4.13)](bugs/client/deadlock-beside-a-timer-thread.md)
- [A deadlock was reported although a timer would unlock](bugs/client/deadlock-with-library-timer.md)
- [The library's default modes ignored the umask (13.6)](bugs/client/default-modes-ignored-the-umask.md)
- [A DNS outage outlasted connect_timeout, and lost locks (11.3, 11.8)](bugs/client/dns-outage.md)
- [Changes that landed after their lock was lost](bugs/client/fence-pending-changes.md)
- [Local grants after a revocation (2.18): no fix exists](bugs/client/grants-without-a-valid-clock.md)
- [A library client waited for its own lease after a change of address](bugs/client/library-client-waited-after-address-change.md)
- [The library could not connect to Linux's NFS server](bugs/client/linux-server-rejected-the-empty-domain.md)
- [A timeout released an acknowledged lock](bugs/client/lock-undo-at-the-grant.md)
- [A client that had lost nothing was fenced](bugs/client/needless-fencing.md)
- [A resend replaced a later stable write](bugs/client/overlapping-unstable-writes.md)
- [Overlapping `lock_and_read` calls used quadratic memory and time (4.27)](bugs/client/pipelined-locks-kept-their-undos.md)
- [Python's `File.close` released locks before other threads' writes](bugs/client/python-close-and-other-threads.md)
- [Python's finalizers left freed handles](bugs/client/python-finalizers.md)
- [Ctrl-C did not end `File.lock`](bugs/client/python-interrupt-behind-unlock.md)
- [Queued lock calls exceed what a handoff may transfer (9.11)](bugs/client/queued-locks-exceed-the-transfer-limit.md)
- [A reconnection aborted a process at its thread limit](bugs/client/reconnection-at-thread-limit.md)
- [A copy or write that exceeded a quota left a hole in a file of full size (48.1, 48.4)](bugs/client/refused-copy-left-a-hole.md)
- [After a restore, a file that was open for writing could not be read for a lease (12.13)](bugs/client/reopen-for-writing-blocked-reads.md)
- [`shut_down` waited for a lease, or for ever](bugs/client/shutdown-without-progress.md)
- [Each stalled connection was replaced later than the previous one](bugs/client/silence-timeout-growth.md)
- [A host name's second address was never tried (11.1)](bugs/client/silent-first-address.md)
- [A timeout did not say whether the call had an effect (1.12)](bugs/client/timeout-unknown-outcome-is-reported.md)
- [A call that timed out can have had an effect (1.12): no fix exists](bugs/client/timeout-with-unknown-outcome.md)
- [Two changes that the barrier did not track](bugs/client/untracked-changes.md)
- [A waiting call failed at a revocation that lost nothing (45.3)](bugs/client/waiting-call-at-revocation.md)
- [`write_and_unlock_async` released the owner's next lock](bugs/client/write-and-unlock-order.md)

## bugs/cluster

- [Deadlocks were not detected without a session at the root group](bugs/cluster/cluster-deadlock-without-root-session.md)
- [Members with IPv4 and IPv6 addresses were unreachable through referrals](bugs/cluster/cluster-dual-stack-referrals.md)
- [A refused `add-volume` blocked its parent path](bugs/cluster/cluster-failed-add-volume.md)
- [A client found a moved group after its grace period](bugs/cluster/cluster-late-address-refresh.md)
- [Mounting a failed group's volume ignored `connect_timeout`](bugs/cluster/cluster-mount-connect-timeout.md)
- [A client never found the moved group of a nested volume](bugs/cluster/cluster-nested-volume-address-refresh.md)
- [`recall` reported success for other groups' files](bugs/cluster/cluster-recall-outside-volumes.md)
- [One refused session disabled a group in a running client](bugs/cluster/cluster-refused-session.md)
- [A restored root group lacked a later volume](bugs/cluster/cluster-restored-root-lacks-volume.md)
- [A client took another group's server for its own](bugs/cluster/cluster-reused-address.md)
- [A stale referral led to another group (8.10, fixed)](bugs/cluster/cluster-stale-referral.md)
- [`cluster status` trusted any server at a monitor address](bugs/cluster/cluster-status-wrong-monitor.md)
- [Certificates for host names failed on referrals](bugs/cluster/cluster-tls-host-names.md)
- [One unresolvable member name blocked all referrals](bugs/cluster/cluster-unresolvable-member.md)
- [A path reached another volume after the loss of etcd's data](bugs/cluster/cluster-volume-id-reuse.md)
- [A volume's parent could be renamed on its own group](bugs/cluster/cluster-volume-parent-rename.md)
- [Cluster commands reported success for a lost or unchanged volume (15.11, 15.12)](bugs/cluster/commands-hid-lost-or-unchanged-volumes.md)
- [Other groups refused the server's own mount (7.4)](bugs/cluster/host-mount-refused-by-other-groups.md)
- [While the map was lost, the groups forgot their volumes (46.4, 46.5)](bugs/cluster/lost-map-forgot-the-volumes.md)
- [A lost volume map hid the peer groups (43.1, fixed)](bugs/cluster/lost-map-hid-the-peer-groups.md)
- [A new root primary lacks the host lists (43.4, open)](bugs/cluster/new-root-primary-lacks-the-host-lists.md)
- [One group's outage stalls the others (8.8)](bugs/cluster/one-outage-stalls-other-groups.md)
- [A parent's mode did not protect a volume (9.6)](bugs/cluster/parent-mode-did-not-protect-a-volume.md)
- [A reload returned before another server had its rules](bugs/cluster/reload-preceded-the-copy-of-its-rules.md)
- [A replaced primary edited the volume map (8.11, fixed)](bugs/cluster/replaced-primary-edited-the-volume-map.md)
- [A restore recreated a volume's root as a plain directory (6.41)](bugs/cluster/restored-volume-root-was-a-plain-directory.md)

## bugs/mount

- [The mount aborted at a limit on threads](bugs/mount/abort-at-a-thread-limit.md)
- [The mount sees neither the start nor the end of a call](bugs/mount/calls-across-the-end-of-a-fence.md)
- [Most calls of 32-bit programs were not decoded (14.5)](bugs/mount/calls-of-32-bit-programs.md)
- [Calls that succeeded on a fenced descriptor](bugs/mount/calls-on-fenced-descriptors.md)
- [A list of changed files preceded their reopen](bugs/mount/change-list-preceded-a-reopen.md)
- [A sharer's child overtook the scan of /proc](bugs/mount/child-overtook-the-fence-scan.md)
- [A child without the lock's descriptor passed the mount's fence](bugs/mount/child-without-descriptor-passed-the-fence.md)
- [Checks of a close after ENOSPC (1.8) and of a refused downgrade (2.7)](bugs/mount/close-after-enospc-and-refused-downgrade.md)
- [A revoked holder closed without an error](bugs/mount/close-after-revocation.md)
- [A `close` during another thread's lock wait](bugs/mount/close-during-a-lock-wait.md)
- [A close during a lock wait left its process unfenced (4.23)](bugs/mount/close-during-a-wait-ended-the-fence.md)
- [Any close outside the PID namespace ended the fence](bugs/mount/close-outside-the-pid-namespace-ended-the-fence.md)
- [A close or unlock succeeded without its commit](bugs/mount/close-without-commit.md)
- [A live directory looked empty after an `rmdir` race](bugs/mount/dead-inode-of-a-live-directory.md)
- [`EDEADLK` although a child could unlock a shared description (4.8)](bugs/mount/deadlock-with-a-shared-description.md)
- [`EDEADLK` although a child would release the lock](bugs/mount/deadlock-with-inherited-lock.md)
- [A deferred truncating open passed the fence](bugs/mount/deferred-truncating-open-passed-the-fence.md)
- [A listing ended early, with success, when its snapshot was deleted (41.4)](bugs/mount/deleted-snapshot-ended-a-listing.md)
- [`flock` on a directory excludes only one mount (4.15)](bugs/mount/directory-flock.md)
- [The manual's command to remove the server's mount hung (11.11)](bugs/mount/documented-unmount-hangs.md)
- [A listing never ended while its program renamed the entries](bugs/mount/endless-listing.md)
- [`ESTALE` for a path through a directory that another client had moved](bugs/mount/estale-after-a-directory-move.md)
- [A rename gave `ESTALE` while another client moved its target (4.25)](bugs/mount/estale-from-a-rename-over-a-moved-directory.md)
- [`ESTALE` from `chmod`, `truncate` and `utimensat`](bugs/mount/estale-from-calls-by-path.md)
- [A failed asynchronous write truncated another client's data](bugs/mount/failed-asynchronous-write-truncated.md)
- [A lock call that failed had changed its owner's locks (14.3, 4.9, 4.16)](bugs/mount/failed-lock-call-changed-locks.md)
- [A lock stayed held after its revalidation had failed (4.9)](bugs/mount/failed-revalidation-kept-its-lock.md)
- [A killed process could not exit during an outage (4.6)](bugs/mount/fatal-signals-during-an-outage.md)
- [`fchmod` passed through a fenced descriptor](bugs/mount/fchmod-by-a-process-without-a-lock.md)
- [The `first_lock` of a second open waited under another owner](bugs/mount/first-lock-of-redundant-open.md)
- [A mount's first size refresh needed the root directory's lock (4.20)](bugs/mount/first-size-refresh-needed-the-root-lock.md)
- [`flock -n` blocked, and ignored signals](bugs/mount/flock-second-open.md)
- [`getcwd` failed after a `mkdir` of a moved directory](bugs/mount/getcwd-after-a-directory-move.md)
- [`getcwd` failed after a repeated `mkdir` of a moved directory (4.19)](bugs/mount/getcwd-after-a-repeated-mkdir.md)
- [The server's own mount lost its locks at a failover](bugs/mount/host-mount-lost-its-locks-at-a-failover.md)
- [The server's own mount trusted any server, and depended on its data directory](bugs/mount/host-mount-trusted-any-server.md)
- [A name stayed absent after another client had created it](bugs/mount/kernel-entry-timeouts.md)
- [`link` gave `ENOENT` for an existing file (4.24)](bugs/mount/link-count-of-zero.md)
- [A link onto an existing lock file waited 10 s (4.26)](bugs/mount/link-onto-a-lock-file-stalled.md)
- [A `link` blocked the mount's root directory for 10 s](bugs/mount/link-waited-for-a-size-refresh.md)
- [A listing omitted a symbolic link that was being replaced](bugs/mount/listing-omits-replaced-link.md)
- [A lock outlived the last `File`](bugs/mount/lock-after-last-close.md)
- [A lock call failed after `umount -l`, but the lock stayed](bugs/mount/lock-after-lazy-unmount.md)
- [A lock call failed with `EBADF`, but its lock stayed (4.16)](bugs/mount/lock-wait-on-a-closed-descriptor.md)
- [An append was taken for RWF_NOAPPEND](bugs/mount/mount-append-after-a-preempted-write.md)
- [Large appends of unknown size interleaved](bugs/mount/mount-appends-of-unknown-size.md)
- [A close from another PID namespace skipped the write-back](bugs/mount/mount-close-from-another-pid-namespace.md)
- [Differences between a mount and a local disk (4.14)](bugs/mount/mount-differences-from-a-local-disk.md)
- [The kernel kept an old size and mode beside a local writer](bugs/mount/mount-discarded-attributes.md)
- [`mount.rangefs` refused generic options](bugs/mount/mount-generic-options.md)
- [A mount that was killed with its watchdog never exited](bugs/mount/mount-killed-during-size-refresh.md)
- [A late reply restored an old size](bugs/mount/mount-late-reply-restores-size.md)
- [A lock waited behind a growing backlog of size updates](bugs/mount/mount-lock-behind-a-backlog-of-updates.md)
- [A grant during a truncation or fallocate left a stale size](bugs/mount/mount-lock-during-a-resize.md)
- [A lock on a mount waits for another group's outage (8.12)](bugs/mount/mount-lock-waits-for-another-group.md)
- [`munmap` discarded refused stores without an error](bugs/mount/mount-munmap-discarded-refused-stores.md)
- [Writes with unknown flags](bugs/mount/mount-noappend-with-unknown-flags.md)
- [Pages outlived a partition or a restart](bugs/mount/mount-pages-while-cut-off.md)
- [Pages stayed cached without a watch (3.5)](bugs/mount/mount-pages-without-a-watch.md)
- [A read into a mapping was lost](bugs/mount/mount-read-into-mapping.md)
- [A read missed a refused store](bugs/mount/mount-read-missed-a-refused-store.md)
- [Refused stores were discarded silently, or sent too late (3.3)](bugs/mount/mount-refused-stores.md)
- [A mount repeated a truncating open](bugs/mount/mount-repeated-a-truncating-open.md)
- [A mount reported a grant that had been revoked (1.21)](bugs/mount/mount-reports-revoked-grant.md)
- [The request loop waited for its caller's memory](bugs/mount/mount-request-loop-reads-memory.md)
- [The resend of a refused store undid a later write](bugs/mount/mount-resend-overtook-a-write.md)
- [One blocked write delayed the locks of other files](bugs/mount/mount-shared-barrier-queues.md)
- [A size refresh delayed the locks of other groups](bugs/mount/mount-size-refresh-delays-other-groups.md)
- [SQLite reports a malformed database after a revocation (3.13)](bugs/mount/mount-sqlite-malformed-after-revocation.md)
- [SQLite in WAL mode died of SIGBUS after a revocation](bugs/mount/mount-sqlite-sigbus-after-revocation.md)
- [Copies ended at a stale size](bugs/mount/mount-stale-size-without-a-lock.md)
- [An unlock skipped the stores of unrelated processes](bugs/mount/mount-stores-of-unrelated-processes.md)
- [`syncfs` committed nothing](bugs/mount/mount-syncfs.md)
- [A hard link hid a WAL database](bugs/mount/mount-wal-hard-link.md)
- [SQLite trusted the WAL index of a dead mount](bugs/mount/mount-wal-index-of-dead-mount.md)
- [A write-back undid a truncating open](bugs/mount/mount-write-back-after-truncating-open.md)
- [A revoked store failed a new descriptor's close](bugs/mount/mount-write-back-error-after-revocation.md)
- [A write-back replaced another client's record with zeros](bugs/mount/mount-write-back-of-kernel-zeros.md)
- [Mounts that wrote back one file waited for each other](bugs/mount/mount-write-backs-waited-for-each-other.md)
- [A file's new owner got `EPERM` after another process's `stat` (45.4)](bugs/mount/new-owner-refused-after-stat.md)
- [The reuse of an OFD lock's owner ID did not reproduce](bugs/mount/ofd-owner-reuse.md)
- [Opens stall beside repeated fallocate and truncation (3.29): not fixed](bugs/mount/open-stalls-beside-fallocate.md)
- [An open with a zero timeout waited without a bound](bugs/mount/open-without-a-wait.md)
- [An orphan of a lock holder passed the mount's fence](bugs/mount/orphan-passed-the-fence.md)
- [`revoke --pid` could deadlock with an execve (9.16)](bugs/mount/process-revocation-blocked-execve.md)
- [`revoke --pid` delayed every unlock of the mount](bugs/mount/process-revocation-delayed-all-unlocks.md)
- [Linux 6.12 drops an entry whose revalidation fails (16.3 to 16.5)](bugs/mount/refused-revalidation-drops-entry.md)
- [A restarted mount exposed the directory under it (16.1)](bugs/mount/remount-exposes-local-directory.md)
- [A remount fenced a process that had no lock](bugs/mount/remount-fenced-a-process-without-a-lock.md)
- [A removal emptied the descriptors of a moved directory (4.4)](bugs/mount/removal-of-a-moved-directory.md)
- [A restarted mount had no fence](bugs/mount/restarted-mount-had-no-fence.md)
- [`revoke --pid` left ways to write](bugs/mount/revoked-process-dependents.md)
- [A reader saw a revoked process's stores](bugs/mount/revoked-stores-in-a-shared-page.md)
- [Samba's oplocks gave one lock to two holders (14.9)](bugs/mount/samba-oplocks.md)
- [A shared lock failed for another process's refused stores (45.1)](bugs/mount/shared-lock-reports-refused-stores.md)
- [A sharer with a second descriptor passed the fence](bugs/mount/sharer-with-a-second-descriptor-passed-the-fence.md)
- [SIGINT left an unused mount in place](bugs/mount/sigint-left-an-unused-mount.md)
- [Squashed root passed a private directory through the mount's cache](bugs/mount/squashed-root-used-cached-names.md)
- [An open with O_TRUNC truncated after its lock had passed on (16.2)](bugs/mount/truncating-open-pending-at-lock-loss.md)
- [An `unlink` behind a new write blocked its directory](bugs/mount/unlink-behind-a-new-write.md)
- [An unlock queued behind another process's page drop (43.2, fixed)](bugs/mount/unlock-queued-behind-a-page-drop.md)
- [A detached mount unmounted its successor](bugs/mount/unmount-of-a-successor.md)
- [A link and a volume's first lookup blocked their directory (4.10)](bugs/mount/waits-under-a-directory-lock.md)
- [Writes were acknowledged after a writeback error](bugs/mount/writeback-error-was-delayed.md)
- [`FALLOC_FL_ZERO_RANGE` zeroed the range and then failed with `EDQUOT` (41.20)](bugs/mount/zero-range-failed-after-zeroing.md)

## bugs/replication

- [Copied directories formed a group (7.2, partly open)](bugs/replication/copied-directories-formed-a-group.md)
- [A damaged last copy was erased](bugs/replication/damaged-last-copy-was-erased.md)
- [An earlier version rejoined an upgraded group](bugs/replication/earlier-version-rejoined-an-upgraded-group.md)
- [An empty member of 0.3.0 stops a half-upgraded pair (7.24, open, not attempted)](bugs/replication/empty-earlier-member-stops-a-pair.md)
- [Five leads in groups (46.8, 46.10 to 46.12)](bugs/replication/five-leads-in-groups.md)
- [A full or restored etcd stopped a switchover](bugs/replication/full-etcd-stopped-a-switchover.md)
- [A member that a snapshot had filled never caught up (5.24)](bugs/replication/full-member-never-caught-up.md)
- [A standby with a full disk ignored SIGTERM and never rejoined (5.23)](bugs/replication/full-standby-spun.md)
- [Standbys that filled before the primary stopped the group (5.22)](bugs/replication/full-standbys-stopped-group.md)
- [A restarted standby was shown in sync before it could vote](bugs/replication/in-sync-before-it-could-vote.md)
- [An in-sync copy lacked acknowledged writes](bugs/replication/in-sync-copy-lacked-writes.md)
- [The last copy accepted a revoked client, and an old directory hid its membership](bugs/replication/last-copy-accepted-a-revoked-client.md)
- [The last surviving copy granted a held lock (7.20, fixed)](bugs/replication/last-copy-granted-a-held-lock.md)
- [A member bound its loopback alias (7.15, fixed)](bugs/replication/member-bound-its-loopback-alias.md)
- [A member ignored its store ID file](bugs/replication/member-ignored-its-store-id-file.md)
- [No takeover just after a complete snapshot (7.25, open, not attempted)](bugs/replication/no-takeover-after-a-complete-snapshot.md)
- [Old disk images elected each other](bugs/replication/old-disk-images-elected-each-other.md)
- [A pair's snapshot destroyed the second copy first](bugs/replication/pair-snapshot-destroyed-the-second-copy.md)
- [A primary that lost large packets stayed](bugs/replication/primary-that-lost-large-packets-stayed.md)
- [A primary without etcd kept a stalled standby (7.23, fixed)](bugs/replication/primary-without-etcd-kept-a-stalled-standby.md)
- [A primary that had never reached etcd neither replied nor handed over (7.19, fixed)](bugs/replication/primary-without-etcd-never-replied.md)
- [A read failed although other members had the block](bugs/replication/read-error-despite-intact-replicas.md)
- [Removing a member stopped the group](bugs/replication/removing-a-member-stopped-the-group.md)
- [A replaced primary answered administration commands](bugs/replication/replaced-primary-answered-commands.md)
- [A restored etcd elected a stale member](bugs/replication/restored-etcd-elected-a-stale-member.md)
- [Returning members served beside the last copy](bugs/replication/returning-members-served-beside-the-last-copy.md)
- [A rewind hid the earlier log (7.12, fixed)](bugs/replication/rewind-hid-the-earlier-log.md)
- [A primary handed over when readers saturated its link](bugs/replication/saturated-primary-handed-over.md)
- [A shortened primary lease gave two primaries](bugs/replication/shortened-primary-lease-gave-two-primaries.md)
- [Damage in a snapshot was copied to a new member](bugs/replication/snapshot-damage-was-copied.md)
- [A snapshot needed more space than the data](bugs/replication/snapshot-needed-more-space-than-the-data.md)
- [A snapshot overwrote the only in-sync standby (7.17, fixed)](bugs/replication/snapshot-overwrote-the-only-in-sync-standby.md)
- [A primary with a stalled block pool stayed](bugs/replication/stalled-block-pool-kept-its-primary.md)
- [A standby trusted a primary without its lease (7.13)](bugs/replication/standby-trusted-a-primary-without-its-lease.md)
- [A standby with an equal disk deadlocked](bugs/replication/standby-with-an-equal-disk-deadlocked.md)
- [A primary with one starved standby does not hand over (7.21, open, attempt failed)](bugs/replication/starved-only-standby-gets-no-handover.md)
- [A switchover excludes the last member of 0.3.0 (7.22, open, attempt failed)](bugs/replication/switchover-excludes-the-earlier-primary.md)
- [A switchover just after etcd had failed stopped the group](bugs/replication/switchover-just-after-etcd-failed.md)
- [A switchover waited for a stalled block pool (7.18, fixed)](bugs/replication/switchover-waited-for-a-stalled-pool.md)
- [The simulator expected a group to survive two lost disks](bugs/replication/two-images-with-earlier-disk-ids.md)
- [An unreadable log blocked a catch-up (7.16, fixed)](bugs/replication/unreadable-log-blocked-catch-up.md)

## bugs/server

- [A blocked standard error or user database stopped all service](bugs/server/event-loops-blocked-on-log-and-user-database.md)

## bugs/state

- [Files waited a lease for a clerk that never opened them (2.14)](bugs/state/absent-clerk-blocks-unrelated-files.md)
- [`stat` showed a size and times that a failover then undid (29.1)](bugs/state/attributes-of-uncommitted-change.md)
- [A step of the wall clock expired call records](bugs/state/call-records-expired-by-the-wall-clock.md)
- [A cancelled lock stopped delegation, and polling found no dead holder (2.15)](bugs/state/cancelled-lock-and-polling-waits.md)
- [An open truncated the file that it had created before a restart (11.9)](bugs/state/creating-open-truncates-after-restart.md)
- [A killed waiter's request revoked a silent holder (2.10)](bugs/state/dead-waiter-revokes-holder.md)
- [A delayed RESUME_SESSION counted as its client's restart](bugs/state/delayed-resumption-counted-as-a-restart.md)
- [A kernel client's local lock left it unfenced (9.18)](bugs/state/delegated-kernel-lock-was-not-fenced.md)
- [A client was revoked while its reclaim waited for the server's disk (2.9)](bugs/state/disk-stall-during-reclaim.md)
- [An exclusive creation created its file twice (11.6)](bugs/state/exclusive-creation-runs-twice.md)
- [A killed job's unlinked file kept a quota full for two weeks (41.3)](bugs/state/expired-client-kept-a-quota-full.md)
- [A handoff lost a reader's locks after a revocation (11.13)](bugs/state/handoff-keeps-ranges-without-access.md)
- [One host's opens and locks exhausted the server's memory (9.3)](bugs/state/host-state-exhausted-memory.md)
- [A crash during a kernel client's downgrade lost a lock (2.8)](bugs/state/kernel-downgrade-lost-reply.md)
- [On a kernel client, a lock guards only its own file (9.22)](bugs/state/kernel-lock-guards-only-its-file.md)
- [A kernel client reclaimed a revoked lock (2.3)](bugs/state/kernel-reclaim-of-revoked-lock.md)
- [A kernel client's pending rename outlives its lock (9.24)](bugs/state/kernel-rename-survives-revocation.md)
- [A kernel client's unlock overtook a killed child's queued writes](bugs/state/kernel-unlock-overtook-queued-writes.md)
- [A kernel client's old write landed after its lock had passed on (2.2)](bugs/state/kernel-write-after-lost-lock.md)
- [Any new lock on a kernel client ended its resend window (2.2)](bugs/state/kernel-write-resent-after-another-lock.md)
- [A killed program's COPY landed after its unlock](bugs/state/killed-kernel-copy-passed-its-unlock.md)
- [A killed program's direct write overwrote the next holder's data (9.23)](bugs/state/killed-kernel-write-was-retried.md)
- [A killed `rm` got a silent holder revoked](bugs/state/killed-removal-revokes-holder.md)
- [Leases ran out while the server read no renewals (2.6)](bugs/state/lease-expiry-on-busy-server.md)
- [A lock request was never sent](bugs/state/lock-held-back-for-a-delegation.md)
- [LOCK and LOCKT returned statuses that the standard does not allow (14.8)](bugs/state/lock-statuses-outside-the-standard.md)
- [A kernel client with parked writes survived its revocation (9.20)](bugs/state/parked-kernel-writes-survived-revocation.md)
- [One file's waiters delayed other files (2.13)](bugs/state/parked-requests-delay-other-files.md)
- [A parked write was applied after `admin revoke` had returned (11.5)](bugs/state/parked-write-after-revocation.md)
- [Building every path exhausted the memory](bugs/state/paths-exhausted-memory.md)
- [A read delegation was granted over an exclusive lock (2.11)](bugs/state/read-delegation-over-lock.md)
- [A read returned a write that a failover then undid (29.1)](bugs/state/read-of-uncommitted-write.md)
- [A refusal at a limit cost a client all its locks (2.7)](bugs/state/refused-downgrade-loses-locks.md)
- [A kernel client's lock stayed after a refused unlock (9.17)](bugs/state/refused-unlock-kept-a-kernel-lock.md)
- [A repeated `fchmod` undid another client's later one (4.21)](bugs/state/repeated-chmod-after-a-crash.md)
- [Files that a rename had replaced filled a quota (41.2)](bugs/state/replaced-files-filled-a-quota.md)
- [The resend window refused the writes of new opens (9.19)](bugs/state/resend-window-refused-new-opens.md)
- [A restart forgot a kernel client's pending changes, and a parked OPEN was none](bugs/state/restart-forgot-pending-kernel-changes.md)
- [A restart undid a revocation (2.1)](bugs/state/revocation-undone-by-restart.md)
- [A pause of the server failed the waiter of a silent holder](bugs/state/server-pause-failed-a-waiter.md)
- [Two holders after a shorter lease and two restarts (2.4)](bugs/state/shortened-lease-overlap.md)
- [Three more ways for a killed program's change to land late (46.6, 46.7)](bugs/state/three-late-changes-of-killed-programs.md)
- [Two ways to truncate had the wrong checks (2.12)](bugs/state/truncation-checks.md)
- [A crash removed a directory that another client had seen (11.4)](bugs/state/undurable-directory-entry.md)
- [Starvation and waits of over a lease (2.16, 2.17): not fixed](bugs/state/unfixed-starvation-and-waits.md)
- [A whole restore left kernel clients unfenced (9.21)](bugs/state/whole-restore-left-kernel-clients-unfenced.md)
- [A write never returned after a watching mount was revoked (2.5)](bugs/state/write-hang-after-watcher-ends.md)

## bugs/storage

- [A start without the data disk made a new store (12.5)](bugs/storage/absent-data-disk-made-new-store.md)
- [A start without the pool's file destroyed files](bugs/storage/absent-pool-file.md)
- [Two damaged blocks starved the scrub](bugs/storage/damage-starved-the-scrub.md)
- [Deleting the snapshots did not end a history's damage](bugs/storage/damaged-history-remedy-failed.md)
- [One failed read leaked a deleted snapshot's space](bugs/storage/deleted-snapshot-kept-space.md)
- [A file that was deleted during a read outage kept its space (5.20)](bugs/storage/deletion-in-read-outage-kept-space.md)
- [Overwrites on a nearly full disk got ENOSPC for a few milliseconds](bugs/storage/discarded-tail-counted-as-used.md)
- [A failed write of the log mark's copy was ignored (12.8)](bugs/storage/failed-mark-write-was-ignored.md)
- [Index merges stopped a nearly full store](bugs/storage/index-merges-filled-the-disk.md)
- [A kill during a directory's creation blocked every later start](bugs/storage/kill-during-creation-blocked-the-start.md)
- [Damage to the last frames passed for a torn write](bugs/storage/log-damage-passed-for-torn-write.md)
- [New files stopped all checkpoints](bugs/storage/metadata-outgrew-the-disk.md)
- [The migration lost blocks after a minute of read errors](bugs/storage/migration-gave-up-on-read-errors.md)
- [The migration hid a bad sector](bugs/storage/migration-hid-a-bad-sector.md)
- [A damaged last frame passed for a torn write after a power loss (5.7)](bugs/storage/power-loss-hid-damaged-frame.md)
- [Transient read errors destroyed files](bugs/storage/read-errors-destroyed-files.md)
- [Replayed log data was served unverified](bugs/storage/replayed-log-was-unverified.md)
- [The reserve did not return after its use](bugs/storage/reserve-never-returned.md)
- [The released reserve was allocated again before its use](bugs/storage/reserve-was-retaken.md)
- [A restart lost the pool's latest growth](bugs/storage/restart-lost-free-space.md)
- [Unused retained records refused writes for good](bugs/storage/retained-records-refused-writes.md)
- [A rewrite outran the truncation that made its space (46.13)](bugs/storage/rewrite-outran-a-truncation.md)
- [Small writes to a damaged block were discarded](bugs/storage/small-writes-to-damaged-block.md)
- [Deleting a snapshot stopped a full store](bugs/storage/snapshot-deletion-filled-the-disk.md)
- [A new snapshot was archived into a damaged history](bugs/storage/snapshot-joined-damaged-history.md)
- [Repeated truncations filled the disk](bugs/storage/truncations-filled-the-disk.md)
- [A changed byte in a data file of 0.1.0 is served (5.13)](bugs/storage/unmigrated-blocks-are-unverified.md)
- [An upgrade filled the file system of the log](bugs/storage/upgrade-filled-the-log-file-system.md)
- [An upgrade without its data files deleted them](bugs/storage/upgrade-with-absent-data-files.md)
- [Sustained scattered updates stall writes (5.14)](bugs/storage/write-stall-under-scattered-updates.md)

## bugs/testing

- [A store test read files that were in grace for its own client](bugs/testing/absent-creator-kept-files-in-grace.md)
- [The manual contradicted itself in six places (10.5)](bugs/testing/contradictions-in-the-manual.md)
- [A test removed a history before any checkpoint referred to it (10.6)](bugs/testing/history-repair-test-race.md)
- [Tests took a standby that is in sync for a complete copy](bugs/testing/in-sync-was-taken-for-complete.md)
- [A test connected before its IPv6 address had a route](bugs/testing/ipv6-route-came-after-the-connection.md)
- [A test of the load generator depended on the speed of its host (10.6)](bugs/testing/load-test-update-count.md)
- [The needless election of a slow primary's successor (10.1, fixed)](bugs/testing/needless-election-in-the-group-model.md)
- [The simulator reported an allowed order of two concurrent writes (11.7)](bugs/testing/oracle-read-across-restart.md)
- [A test's restart of the server waited for that server](bugs/testing/restart-waited-for-its-own-close.md)
- [Review of the checks that were narrowed before 0.3.0 (10.1 to 10.3)](bugs/testing/review-of-narrowed-checks.md)
- [A test reconnected to a session that had expired](bugs/testing/silent-host-lost-its-session.md)
- [The SQLite crash test timed out on a busy disk](bugs/testing/sqlite-crash-test-timed-out.md)
- [Tests that raced a timer of the product](bugs/testing/tests-that-raced-a-timer.md)
- [Tests under injected stalls](bugs/testing/tests-under-injected-stalls.md)
- [Tests under load and under random delays](bugs/testing/tests-under-random-delays.md)
- [The upgrade tests used the current program as the previous one (10.2)](bugs/testing/upgrade-tests-with-real-releases.md)
