# Journal

`design/` has one entry for each key decision, with the options, their numbers and what failed.
`measurements/` has the runs behind the manual's figures, and `bugs/` the cause and fix of each bug.
An entry describes the code of its time. The commits that it cites between c42fb8ad and d76fb8c7
were squashed into d76fb8c7, and are not in the history. An ID such as E16 is a row of a model
reviewer's list of the limits in the manual of 0.5.0.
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
- [The library's share of a handoff](design/client/handoff-cpu-time.md)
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
- [Which updates a grant waits for](design/mount/grants-wait-for-stale-updates.md)
- [Taking reads off the request loop](design/mount/helpers-read-ahead.md)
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
- [Commit on all voters by default](design/replication/commit-on-all-by-default.md)
- [A killed primary does not cost a lease](design/replication/exit-notice.md)
- [Stalls that were longer than a failover](design/replication/failover-stalls.md)
- [Repairing a snapshot history](design/replication/history-repair.md)
- [How clients learn a group's members](design/replication/member-discovery.md)
- [Members of 0.4.0 and later only](design/replication/minimum-peer-version.md)
- [A paused standby under commit on all](design/replication/paused-standby.md)
- [What limits a group between machines](design/replication/replication-data-path.md)
- [Replicas whose log has forked](design/replication/replication-divergence.md)
- [Replication: who commits, who may take over](design/replication/replication-protocol.md)
- [Failover time, standby loss and the cost of replication](design/replication/replication-timing.md)
- [After a restart of every member, an election needs the whole in-sync set](design/replication/restarted-members-wait-for-all.md)
- [No exact rule tells a restored memory image from a stall (65.6, 79.1)](design/replication/restored-memory-or-stall.md)
- [Upgrading a group while it serves](design/replication/rolling-upgrade.md)
- [A lease of 400 ms](design/replication/short-primary-lease.md)
- [From one server to a group](design/replication/single-server-to-group.md)
- [One slow member](design/replication/slow-member.md)
- [Clients resume on a connection that they already have](design/replication/standby-connections.md)

## design/server

- [Bounding the memory of connections](design/server/connection-memory.md)
- [Event loop: epoll or io_uring](design/server/event-loop.md)
- [The heap reserve](design/server/heap-reserve.md)
- [The log's mutex and cache misses in the storm](design/server/log-mutex-and-cache-misses.md)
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
- [A first visit still waits for the log](design/state/first-visits.md)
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
- [A reply waits by default for what it read](design/state/replies-wait-by-default.md)
- [Per-file mutexes or sharded ownership](design/state/state-ownership.md)
- [A log position names one state](design/state/unique-positions.md)
- [One lease for the whole call](design/state/wait-bound.md)
- [Taking the log's sync out of the handoff](design/state/wildcard-records.md)
- [The desktop as witness of the visitor's entry](design/state/witnessed-opens.md)

## design/storage

- [The block store](design/storage/block-store.md)
- [Commit latency while checkpoints run](design/storage/checkpoint-latency.md)
- [Checkpoints behind a backlog of writeback](design/storage/checkpoints-behind-a-backlog.md)
- [The rate of locked durable updates](design/storage/durable-update-rate.md)
- [An epoch ID also records where the previous epoch ended](design/storage/epoch-ends.md)
- [A random ID for each epoch](design/storage/epoch-ids.md)
- [One log with group commit](design/storage/group-commit-log.md)
- [A log that grows with the store](design/storage/log-growth.md)
- [The model of 2 TB, and the device without the store](design/storage/model-of-dense-files.md)
- [Nearly full disks, and file systems without non-blocking reads](design/storage/nearly-full-disks-and-zfs.md)
- [The store applies a burst at once](design/storage/no-burst-buffer.md)
- [The store allocates no page cache ahead of a burst](design/storage/no-page-cache-for-bursts.md)
- [A commit takes one sync](design/storage/one-sync-commit.md)
- [Writers past the store's capacity](design/storage/ordered-write-admission.md)
- [The store during the storm](design/storage/peaks-of-load.md)
- [Exact usage, quotas, and space for overwrites](design/storage/quotas.md)
- [The queue of writes was its own bottleneck](design/storage/retries-of-queued-writes.md)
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
- [The close on a new store after the fix of 81.1](measurements/the-close-after-the-fix-of-81-1.md)
- [The close after the fixes of 0.5.0's faults](measurements/the-close-after-the-fixes-of-0-5-0.md)
- [The close after the work on speed](measurements/the-close-after-the-speed-work.md)
- [The full close at the limits](measurements/the-close-at-the-limits.md)
- [Where the time goes in a group](measurements/where-the-time-goes-in-a-group.md)
- [Where the time goes in the close with 1 MiB in each file](measurements/where-the-time-goes-with-1-mib-files.md)
- [Where the close's time goes](measurements/where-the-time-goes.md)

## bugs/access

- [Accounts in the rules were resolved once, by the parser (13.4, 13.5)](bugs/access/accounts-were-resolved-once.md)
- [An appended revocation list was silently ignored](bugs/access/appended-revocation-list-was-ignored.md)
- [A blocked account lookup kept a withdrawn membership in force](bugs/access/blocked-lookup-kept-withdrawn-groups.md)
- [Four gaps in the checks of certificates](bugs/access/certificate-check-gaps.md)
- [A file appeared after its directory's restriction had returned](bugs/access/creation-followed-a-restriction.md)
- [A delegation that was granted during a rename escaped `paths`](bugs/access/delegation-escaped-a-rename.md)
- [A client evicted a kernel client by its owner string](bugs/access/eviction-by-owner-string.md)
- [Execute permission let a user read a snapshot after `chmod go-r` (48.3)](bugs/access/execute-permission-exposed-a-snapshot.md)
- [A forbidden primary group became group 65534](bugs/access/forbidden-group-became-nogroup.md)
- [A client with a Unix socket and TLS addresses had two identities](bugs/access/identity-depended-on-the-transport.md)
- [An inherited DENY entry was ignored](bugs/access/inherited-denial-was-ignored.md)
- [After an upgrade, a shared rule of 0.5.0 refused every client (85.21)](bugs/access/inherited-rule-refused-all-clients.md)
- [Without TLS, a client still displaced a kernel client that held locks (9.5)](bugs/access/lock-holder-displaced-without-tls.md)
- [Without `tcp_diag` the server refused every local TCP client (13.7)](bugs/access/missing-tcp-diag.md)
- [A network without TLS was trusted without a word](bugs/access/networks-were-trusted-silently.md)
- [A client with a new certificate subject got a permanent error during grace](bugs/access/new-certificate-was-refused-during-grace.md)
- [One standby's expired certificate kept new clients out of the group](bugs/access/one-bad-certificate-kept-clients-out.md)
- [One host used all client IDs, or all memory for their reply caches](bugs/access/one-host-used-all-client-ids.md)
- [A rule with paths cost links times depth for each request (9.3)](bugs/access/path-rules-cost-links-times-depth.md)
- [A queued write ran after a reload had withdrawn its client's access (82.1)](bugs/access/queued-write-passed-a-reload.md)
- [A reconnection never ended after `setuid`](bugs/access/reconnection-after-setuid.md)
- [A reconnection during a temporary `seteuid` changed the user for good (19.1)](bugs/access/reconnection-during-temporary-seteuid.md)
- [A refused client kept locking and reading its delegated files](bugs/access/refused-client-read-its-cache.md)
- [A relative `unix:` path started at the working directory (9.15)](bugs/access/relative-unix-socket-path.md)
- [Revoking an authority outside `tls_ca` had no effect (9.8)](bugs/access/revoked-unlisted-authority.md)
- [A rule that could never match was accepted, so a wider one applied](bugs/access/rule-that-could-never-match.md)
- [The rule of `serve --mount` applied only on its own member](bugs/access/server-mount-rule-depended-on-the-primary.md)
- [A 17th group passed an ACL's denial (68.14)](bugs/access/seventeenth-group-passed-a-denial.md)
- [Shared rules could fail to reach the group without an error (12.6, 9.7)](bugs/access/shared-rules-failed-silently.md)
- [Slow lookups refused the clients of a long rule (76.1)](bugs/access/slow-lookups-refused-a-long-rule.md)
- [`.snapshot` gave back withdrawn access](bugs/access/snapshot-gave-back-withdrawn-access.md)
- [After a certificate's renewal, a failover hung the client](bugs/access/standby-connection-kept-an-old-certificate.md)
- [An outage of the user database kept local users from reconnecting (9.12)](bugs/access/user-database-outage-blocked-reconnection.md)
- [Any writer could clear the set-group-ID bit of another user's directory](bugs/access/writer-cleared-set-group-id-of-directory.md)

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
- [Renames got ENOSPC while the pool had free space](bugs/admin/renames-refused-with-free-space.md)
- [A crash lost the events of revocations and commands (67.14)](bugs/admin/revocation-events-lost-in-a-crash.md)
- [`recall` and `locks` on a symbolic link reported success](bugs/admin/symbolic-link-matched-no-file.md)
- [Zero-padded numbers were read as octal](bugs/admin/zero-padded-numbers-were-octal.md)

## bugs/backup

- [An absent base prevented the backup](bugs/backup/absent-base-prevented-the-backup.md)
- [`accept-partial-restore` missed a file's third link (6.40)](bugs/backup/accept-partial-restore-missed-a-link.md)
- [A backup during the migration saved data as a hole](bugs/backup/backup-during-migration.md)
- [A backup kept a restarting server down](bugs/backup/backup-keeps-server-down.md)
- [A stopped standby's backup replaced a newer one](bugs/backup/backup-of-stopped-member.md)
- [A backup after a restart lacked visible unstable writes](bugs/backup/backup-precedes-resends.md)
- [A backup saved another backup's stream](bugs/backup/backup-received-another-stream.md)
- [Six slow backups blocked all administration](bugs/backup/backups-block-administration.md)
- [A long chain exceeded the descriptor limit](bugs/backup/backups-exceed-descriptor-limit.md)
- [`check` passed a store with a partly restored file (44.4)](bugs/backup/check-ignored-partly-restored-file.md)
- [`check --skip-data` passed without a readable index (6.12)](bugs/backup/check-skipped-an-unreadable-index.md)
- [A slow full backup replaced the base of a newer increment](bugs/backup/concurrent-backups.md)
- [Backups and snapshots hid that a file was partly restored](bugs/backup/copies-of-partly-restored-files.md)
- [A schedule skipped the intervals that a corrected clock repeated](bugs/backup/corrected-clock-skipped-snapshots.md)
- [One flipped bit in a backup restored nothing](bugs/backup/damaged-backup-frame.md)
- [A flipped bit in a backup's header or rows restored nothing (6.10)](bugs/backup/damaged-backup-row.md)
- [A damaged frame stalled a live restore](bugs/backup/damaged-frame-stalls-restore.md)
- [One damaged history prevented the restore of a whole snapshot (5.11)](bugs/backup/damaged-history-prevented-restore.md)
- [A damaged index root stalled backups and exports for hours (6.24)](bugs/backup/damaged-index-stalled-backup.md)
- [A restore overwrote a file from a source that lacked some of its blocks (6.17)](bugs/backup/damaged-source-overwrote-file.md)
- [Commands of 0.3.0 reported success for a partly restored file (6.38)](bugs/backup/earlier-commands-ignored-restore-marks.md)
- [The restore command of 0.4.0 kept a later ACL](bugs/backup/earlier-restore-command-kept-a-later-acl.md)
- [An export gave a client's set-user-ID file to root](bugs/backup/export-gave-a-set-id-file-to-root.md)
- [`export` could not write paths over PATH_MAX (6.36)](bugs/backup/export-of-long-paths.md)
- [An export hid that a file was partly restored](bugs/backup/export-of-partly-restored-file.md)
- [The export of a stale member exited with 0 (44.2)](bugs/backup/export-of-stale-member.md)
- [`export` dropped a damaged file's intact blocks](bugs/backup/export-stops-at-damage.md)
- [A failed restore of format 1 left a usable empty directory](bugs/backup/failed-version-1-restore.md)
- [A handover ends a backup on the primary (67.11, open)](bugs/backup/handover-ends-a-backup.md)
- [An import deleted its source inside the data directory](bugs/backup/import-deleted-its-source.md)
- [An import linked unrelated files](bugs/backup/import-links-reused-inode.md)
- [An import missed the Windows ACLs that the source does not list (44.5)](bugs/backup/import-missed-unlisted-acl.md)
- [`import --overwrite` replaced a locked file](bugs/backup/import-overwrites-locked-file.md)
- [An import split a hard link silently](bugs/backup/import-splits-changed-link.md)
- [An import stored a name of over 255 bytes](bugs/backup/import-stored-an-unreachable-name.md)
- [An import from NFSv4 widened a masked group](bugs/backup/import-widened-a-masked-group.md)
- [An import gave access that the source denied (13.1, 13.2, 13.3)](bugs/backup/import-widened-access.md)
- [Increments and replicas continued an unverified history (6.7)](bugs/backup/increment-on-absent-or-rolled-back-chain.md)
- [An increment succeeded on a base that cannot restore](bugs/backup/increment-on-unusable-base.md)
- [An increment overwrote its own base on a device (44.1)](bugs/backup/increment-overwrote-base-on-device.md)
- [Readers saw an interrupted restore (6.8)](bugs/backup/interrupted-restore-was-readable.md)
- [After a killed restore, reads hung instead of failing](bugs/backup/killed-restore-blocked-reads.md)
- [A restore linked a name to a file that it had not restored](bugs/backup/link-to-a-file-that-was-not-restored.md)
- [Messages entered backups](bugs/backup/log-lines-in-backups.md)
- [The wall clock chose between the backups of two histories](bugs/backup/newest-backup-chosen-by-the-clock.md)
- [A newer backup of 0.1.0 was ignored](bugs/backup/newest-version-1-backup-ignored.md)
- [`export`, `backup` and `check` needed a writable directory, and converted 0.2.0 (5.17, 5.21)](bugs/backup/offline-commands-wrote-to-directory.md)
- [A killed backup left its partial file](bugs/backup/partial-backup-files.md)
- [A locking reader saw a half-restored file](bugs/backup/partly-restored-files.md)
- [A repeated import split a hard link](bugs/backup/repeated-import-splits-links.md)
- [A repeated restore kept the interrupted one's temporary file](bugs/backup/repeated-restore-kept-a-temporary-file.md)
- [A restore above another group's volume restored nothing](bugs/backup/restore-above-a-volume-did-nothing.md)
- [A restore refused files that fit in their quota (41.7)](bugs/backup/restore-charged-growth-of-other-trees.md)
- [A full quota refused a restore that only overwrites (41.5)](bugs/backup/restore-counted-zeros-as-growth.md)
- [A restore filled a directory before it made it private (46.1)](bugs/backup/restore-exposed-a-private-directory.md)
- [A restore left earlier data under the current permissions (41.1)](bugs/backup/restore-exposed-data-after-refused-chown.md)
- [A restore wrote private data into another user's open file](bugs/backup/restore-filled-another-users-open-file.md)
- [A restore that filled the disk left many files partly restored (6.37)](bugs/backup/restore-filled-the-disk.md)
- [A live restore overwrote a renamed file](bugs/backup/restore-follows-renames.md)
- [A restore from a backup left no audit event](bugs/backup/restore-from-backup-was-not-audited.md)
- [`restore --skip-volumes` restored nothing](bugs/backup/restore-ignores-skip-volumes.md)
- [A restore kept a later SQLite WAL beside the restored database](bugs/backup/restore-kept-a-later-sqlite-journal.md)
- [A restored file still gave EIO](bugs/backup/restore-leaves-damaged-holes.md)
- [A restore left two links as two files](bugs/backup/restore-leaves-links-split.md)
- [A repeated restore left directories private to root](bugs/backup/restore-leaves-private-parents.md)
- [A restore misjudged the space that it needs (6.39)](bugs/backup/restore-misjudged-its-space.md)
- [A restore omitted a name in a tree with a quota (41.6)](bugs/backup/restore-omitted-a-link-in-a-quota-tree.md)
- [A restore of a SQLite database alone omitted its journal](bugs/backup/restore-omitted-a-sqlite-journal.md)
- [A restore could not recreate an entry named `.snapshot` (48.2)](bugs/backup/restore-omitted-an-entry-named-snapshot.md)
- [A restore on a full disk destroyed files](bugs/backup/restore-on-full-disk.md)
- [A restore created files that no client can reach](bugs/backup/restore-outside-volume.md)
- [Lost blocks were restored as zeros](bugs/backup/restored-damage-as-zeros.md)
- [A restored file gave EIO once it grew (6.9)](bugs/backup/restored-file-failed-past-its-end.md)
- [A 0.3.0 server gave a restored store no grace period (6.5)](bugs/backup/restored-store-served-by-0.3.0.md)
- [Two clients held one lock after a whole restore](bugs/backup/restored-store-without-grace.md)
- [A restore that had lost its locks erased another restore's mark](bugs/backup/revoked-restore-erased-a-mark.md)
- [`export --salvage` exited with 0 after it dropped writes (6.34)](bugs/backup/salvage-exited-with-zero.md)
- [A schedule never pruned at 1,000 snapshots, and skipped an interval after a restore](bugs/backup/schedule-could-not-prune.md)
- [A chain in one pipe restored only its first backup](bugs/backup/several-backups-in-one-pipe.md)
- [A snapshot's backup replaced the base of newer increments (6.35)](bugs/backup/snapshot-backup-replaced-base.md)
- [The times of `.snapshot` did not change with its entries](bugs/backup/snapshot-directory-kept-its-times.md)
- [A restore from a snapshot was quadratic in scattered changes](bugs/backup/snapshot-restore-was-quadratic.md)
- [A huge sparse file prevented a restore](bugs/backup/sparse-file-exceeds-spool.md)
- [A standby's backup did not wait for resent writes (6.13)](bugs/backup/standby-backup-preceded-resends.md)
- [A terminated restore began to overwrite files](bugs/backup/terminated-restore-continues.md)
- [Three faults after a restore (46.2, 46.3, 46.9)](bugs/backup/three-faults-after-a-restore.md)
- [Text after a backup prevented its restore](bugs/backup/trailing-text-prevents-restore.md)
- [An empty store's backup replaced a backup of 0.1.0](bugs/backup/version-1-backup-replaced.md)

## bugs/client

- [The cache kept bytes past the end of a file (11.12)](bugs/client/cache-keeps-hole-of-undone-write.md)
- [A chain of callbacks overflowed the stack (61.8)](bugs/client/callback-chain-overflowed-stack.md)
- [A chain of callbacks kept the background thread from its sockets (61.7)](bugs/client/callback-chain-starved-client.md)
- [Without a boot ID, a cloned disk proved a live program dead (61.3)](bugs/client/cloned-disk-without-boot-id.md)
- [After Ctrl-C, `Client.close` hid a lost write (75.4)](bugs/client/close-after-interrupt-hid-lost-write.md)
- [A close discarded the write of an earlier `write_and_unlock_async` (61.2)](bugs/client/close-discarded-write-and-unlock.md)
- [A closed `Client` kept a killed program's locks for the lease (75.3)](bugs/client/closed-client-delayed-release.md)
- [`copy_async` gave `EOPNOTSUPP` during a recovery (61.16)](bugs/client/copy-unsupported-during-recovery.md)
- [A C++ program of 0.3.0 loaded the changed library and crashed (11.10)](bugs/client/cpp-symbol-version.md)
- [Ctrl-C did not end a Python call during an outage (4.6)](bugs/client/ctrl-c-ignored-in-python-write.md)
- [A deadlock was never reported after `setuid` (61.15)](bugs/client/deadlock-after-setuid.md)
- [No deadlock report beside a timer thread (4.13)](bugs/client/deadlock-beside-a-timer-thread.md)
- [A deadlock was reported although a timer would unlock](bugs/client/deadlock-with-library-timer.md)
- [The library's default modes ignored the umask (13.6)](bugs/client/default-modes-ignored-the-umask.md)
- [Opens took delegations after `prepare_for_suspend` (71.4)](bugs/client/delegation-after-suspend.md)
- [`dlclose` after a lock wait crashed the program (61.13)](bugs/client/dlclose-crashed-program.md)
- [A DNS outage outlasted connect_timeout, and lost locks (11.3, 11.8)](bugs/client/dns-outage.md)
- [Early unlocks made a handoff lose its locks (60.9)](bugs/client/early-unlocks-exceeded-limit.md)
- [A failed allocation froze a client, which then served stale bytes (61.1)](bugs/client/failed-allocation-froze-client.md)
- [A C call that failed in an exit handler corrupted the heap (61.9)](bugs/client/failure-in-exit-handler.md)
- [Changes that landed after their lock was lost](bugs/client/fence-pending-changes.md)
- [A full reply cache made a handoff lose its locks (60.6)](bugs/client/full-reply-cache-lost-locks.md)
- [Local grants after a revocation (2.18): no fix exists](bugs/client/grants-without-a-valid-clock.md)
- [A handoff past the stateid limit lost its locks (60.8)](bugs/client/idle-owners-refused-transfer.md)
- [In Python, an interrupted `lock` left its lock held (61.12)](bugs/client/interrupted-python-lock-stayed-held.md)
- [A program that was killed in a lock wait kept its locks for a second (75.2)](bugs/client/killed-waiter-kept-its-locks.md)
- [`kLeaseRestored` came from a group without the lock (71.8)](bugs/client/lease-restored-by-another-group.md)
- [A library client waited for its own lease after a change of address](bugs/client/library-client-waited-after-address-change.md)
- [Smaller faults of the library, from the testers' leads](bugs/client/library-leads.md)
- [The library could not connect to Linux's NFS server](bugs/client/linux-server-rejected-the-empty-domain.md)
- [A timeout released an acknowledged lock](bugs/client/lock-undo-at-the-grant.md)
- [A client that had lost nothing was fenced](bugs/client/needless-fencing.md)
- [`open_and_lock` by another path lost its position in the queue (4.12)](bugs/client/open-and-lock-by-another-path.md)
- [A resend replaced a later stable write](bugs/client/overlapping-unstable-writes.md)
- [A call by path gave `ESTALE` for a name that existed (61.17)](bugs/client/path-call-was-stale.md)
- [A paused virtual machine granted locks after its revocation (E9)](bugs/client/paused-machine-kept-lease.md)
- [A call that waited for a destroyed group did not follow its volume (84.3)](bugs/client/pending-call-missed-a-reassignment.md)
- [Overlapping `lock_and_read` calls used quadratic memory and time (4.27)](bugs/client/pipelined-locks-kept-their-undos.md)
- [Python's `File.close` released locks before other threads' writes](bugs/client/python-close-and-other-threads.md)
- [Python's finalizers left freed handles](bugs/client/python-finalizers.md)
- [Ctrl-C did not end `File.lock`](bugs/client/python-interrupt-behind-unlock.md)
- [Queued lock calls exceed what a handoff may transfer (9.11)](bugs/client/queued-locks-exceed-the-transfer-limit.md)
- [Unlocks during an outage took quadratic time (part of 9.11)](bugs/client/queued-unlocks-took-quadratic-time.md)
- [A reconnection aborted a process at its thread limit](bugs/client/reconnection-at-thread-limit.md)
- [A copy or write that exceeded a quota left a hole in a file of full size (48.1, 48.4)](bugs/client/refused-copy-left-a-hole.md)
- [A refused write left a hole (61.11)](bugs/client/refused-write-left-hole.md)
- [After a restore, a file that was open for writing could not be read for a lease (12.13)](bugs/client/reopen-for-writing-blocked-reads.md)
- [A killed program's second `Client` was not fenced (61.4)](bugs/client/second-client-was-not-fenced.md)
- [A second open stranded a waiting `open_and_lock` (75.1)](bugs/client/second-open-stranded-waiter.md)
- [`shut_down` waited for a connection attempt (61.18)](bugs/client/shutdown-waited-for-connection-attempt.md)
- [`shut_down` waited for a lease, or for ever](bugs/client/shutdown-without-progress.md)
- [A signal handler's unlock overtook the write that it interrupted (75.5, 75.6)](bugs/client/signal-handler-unlock-overtook-write.md)
- [Each stalled connection was replaced later than the previous one](bugs/client/silence-timeout-growth.md)
- [A host name's second address was never tried (11.1)](bugs/client/silent-first-address.md)
- [Thousands of waiters for one record stalled their client (61.14)](bugs/client/thousands-of-waiters-in-one-client.md)
- [A timeout did not say whether the call had an effect (1.12)](bugs/client/timeout-unknown-outcome-is-reported.md)
- [A call that timed out can have had an effect (1.12): no fix exists](bugs/client/timeout-with-unknown-outcome.md)
- [A path with a trailing slash named a regular file](bugs/client/trailing-slash-named-a-file.md)
- [A waiting truncating open stalled the unlocks of all files (61.10)](bugs/client/truncating-open-stalled-unlocks.md)
- [Two `write_and_unlock` calls of one owner deadlocked (61.6)](bugs/client/two-write-and-unlock-calls-deadlocked.md)
- [Two changes that the barrier did not track](bugs/client/untracked-changes.md)
- [A waiting call failed at a revocation that lost nothing (45.3)](bugs/client/waiting-call-at-revocation.md)
- [`write_and_unlock` writes past its range, and that is no fault (90.3)](bugs/client/write-and-unlock-exceeded-its-lock.md)
- [`write_and_unlock_async` released the owner's next lock](bugs/client/write-and-unlock-order.md)
- [At its descriptor limit, a large write never returned (61.5)](bugs/client/write-at-descriptor-limit.md)

## bugs/cluster

- [`add-volume` silently ended a quota](bugs/cluster/add-volume-ended-a-quota.md)
- [`add-volume` made a running mount of its path stale](bugs/cluster/add-volume-made-a-mount-stale.md)
- [A proxy's restart stalled a kernel client's unlocks in other groups for 60 s (63.13)](bugs/cluster/closed-connection-stalled-kernel-unlocks.md)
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
- [A cluster command failed while etcd stalled (7.10)](bugs/cluster/command-failed-while-etcd-stalled.md)
- [Cluster commands reported success for a lost or unchanged volume (15.11, 15.12)](bugs/cluster/commands-hid-lost-or-unchanged-volumes.md)
- [A direct client listed a private directory above volumes](bugs/cluster/direct-client-listed-a-private-parent.md)
- [One distant mount wrote to etcd without end (66.8)](bugs/cluster/distant-mount-filled-etcd.md)
- [After a failed reassignment, add-volume named the wrong group (79.2)](bugs/cluster/failed-reassignment-named-the-wrong-group.md)
- [A kernel client's fence missed a group that it had entered under another host name (63.4)](bugs/cluster/fence-missed-another-host-name.md)
- [The fences of kernel clients exceeded etcd's request size (46.15)](bugs/cluster/fences-exceeded-the-request-size-of-etcd.md)
- [Other groups refused the server's own mount (7.4)](bugs/cluster/host-mount-refused-by-other-groups.md)
- [While the map was lost, the groups forgot their volumes (46.4, 46.5)](bugs/cluster/lost-map-forgot-the-volumes.md)
- [A lost volume map hid the peer groups (43.1, fixed)](bugs/cluster/lost-map-hid-the-peer-groups.md)
- [After the loss of the map, an empty private volume became world-writable](bugs/cluster/lost-map-reset-an-empty-volume.md)
- [`mv` of a volume's root deleted its files under their lockers](bugs/cluster/mv-emptied-a-volume.md)
- [A new root primary lacks the host lists (43.4, open)](bugs/cluster/new-root-primary-lacks-the-host-lists.md)
- [One group's outage stalls the others (8.8)](bugs/cluster/one-outage-stalls-other-groups.md)
- [A client took another group for the root group (66.1)](bugs/cluster/other-group-taken-for-root.md)
- [ACLs above volumes made the map too large for etcd](bugs/cluster/parent-acls-exceeded-etcds-request-size.md)
- [A parent's mode did not protect a volume (9.6)](bugs/cluster/parent-mode-did-not-protect-a-volume.md)
- [Running clients kept using a reassigned volume's former copy (66.3)](bugs/cluster/reassigned-volume-had-two-copies.md)
- [A reload returned before another server had its rules](bugs/cluster/reload-preceded-the-copy-of-its-rules.md)
- [A replaced primary edited the volume map (8.11, fixed)](bugs/cluster/replaced-primary-edited-the-volume-map.md)
- [A restore of etcd ended a kernel client's fence in the other groups (63.8)](bugs/cluster/restored-etcd-ended-a-fence.md)
- [A restored etcd brought back the earlier permissions above a volume](bugs/cluster/restored-etcd-returns-parent-permissions.md)
- [A restored etcd gave a reassigned volume back to its former group (84.1)](bugs/cluster/restored-etcd-undid-a-reassignment.md)
- [A restored group passed a kernel client's lock on without a fence (63.9)](bugs/cluster/restored-group-fenced-no-kernel-client.md)
- [A restore recreated a volume's root as a plain directory (6.41)](bugs/cluster/restored-volume-root-was-a-plain-directory.md)
- [A retired group made `cluster status` fail for ever](bugs/cluster/retired-group-failed-status.md)
- [A reload confirmed reverted rules that a successor then replaced (84.2)](bugs/cluster/reverted-rules-returned-after-a-switchover.md)
- [After a switchover of the root group, unlocks waited for unrelated groups (43.4)](bugs/cluster/root-switchover-forgot-host-lists.md)
- [Rules that SIGHUP applied without etcd were lost with their machine](bugs/cluster/rules-from-a-signal-were-lost-with-their-machine.md)
- [A volume's `.snapshot` ignored the former mode of the directories above it](bugs/cluster/snapshot-ignored-a-former-parent-mode.md)
- [The snapshots of 0.5.0 ignored the permissions above a volume (85.1)](bugs/cluster/snapshots-of-0-5-0-ignored-the-parents.md)
- [A successor fenced the wrong group (66.5)](bugs/cluster/successor-fenced-wrong-group.md)
- [A user could lock everyone out of a future volume](bugs/cluster/user-owned-a-parent-on-a-volume-group.md)

## bugs/mount

- [The mount aborted at a limit on threads](bugs/mount/abort-at-a-thread-limit.md)
- [A change was acknowledged before the kernel had its size (62.11)](bugs/mount/acknowledgement-preceded-new-size.md)
- [The ACL of a mount's root was stale by path (68.19)](bugs/mount/acl-of-mount-root-was-stale.md)
- [The directory cache kept a restricted directory open (68.3)](bugs/mount/cached-subdirectory-skipped-search-check.md)
- [The mount sees neither the start nor the end of a call](bugs/mount/calls-across-the-end-of-a-fence.md)
- [Most calls of 32-bit programs were not decoded (14.5)](bugs/mount/calls-of-32-bit-programs.md)
- [Calls that succeeded on a fenced descriptor](bugs/mount/calls-on-fenced-descriptors.md)
- [A list of changed files preceded their reopen](bugs/mount/change-list-preceded-a-reopen.md)
- [`rmdir`, `mkdir`, `unlink` and `link` of a moved directory gave `ESTALE` (62.21)](bugs/mount/change-of-moved-directory-gave-estale.md)
- [A sharer's child overtook the scan of /proc](bugs/mount/child-overtook-the-fence-scan.md)
- [A child without the lock's descriptor passed the mount's fence](bugs/mount/child-without-descriptor-passed-the-fence.md)
- [Checks of a close after ENOSPC (1.8) and of a refused downgrade (2.7)](bugs/mount/close-after-enospc-and-refused-downgrade.md)
- [A revoked holder closed without an error](bugs/mount/close-after-revocation.md)
- [A `close` during another thread's lock wait](bugs/mount/close-during-a-lock-wait.md)
- [A close during a lock wait left its process unfenced (4.23)](bugs/mount/close-during-a-wait-ended-the-fence.md)
- [Any close outside the PID namespace ended the fence](bugs/mount/close-outside-the-pid-namespace-ended-the-fence.md)
- [A close or unlock succeeded without its commit](bugs/mount/close-without-commit.md)
- [A mount in a container dropped a fence that a hidden process needed (87.1)](bugs/mount/container-mount-missed-detached-user.md)
- [A copy under a lock lacked the previous holder's append (62.4)](bugs/mount/copy-under-lock-missed-append.md)
- [`serve --mount` hung if the data directory's path led through the mountpoint (73.2)](bugs/mount/data-directory-through-mountpoint.md)
- [A live directory looked empty after an `rmdir` race](bugs/mount/dead-inode-of-a-live-directory.md)
- [`EDEADLK` although a child could unlock a shared description (4.8)](bugs/mount/deadlock-with-a-shared-description.md)
- [`EDEADLK` although a child would release the lock](bugs/mount/deadlock-with-inherited-lock.md)
- [A deferred truncating open passed the fence](bugs/mount/deferred-truncating-open-passed-the-fence.md)
- [A listing ended early, with success, when its snapshot was deleted (41.4)](bugs/mount/deleted-snapshot-ended-a-listing.md)
- [A deleted snapshot reported missing files (68.15)](bugs/mount/deleted-snapshot-reported-missing-files.md)
- [A denied lookup was repeated as the directory's owner (68.1, 68.2)](bugs/mount/denied-lookup-repeated-as-owner.md)
- [`flock` on a directory excludes only one mount (4.15)](bugs/mount/directory-flock.md)
- [The manual's command to remove the server's mount hung (11.11)](bugs/mount/documented-unmount-hangs.md)
- [A listing never ended while its program renamed the entries](bugs/mount/endless-listing.md)
- [`ESTALE` for a path through a directory that another client had moved](bugs/mount/estale-after-a-directory-move.md)
- [Opens below a moved directory gave `ESTALE` (62.20)](bugs/mount/estale-below-moved-directory.md)
- [A rename gave `ESTALE` while another client moved its target (4.25)](bugs/mount/estale-from-a-rename-over-a-moved-directory.md)
- [`ESTALE` from `chmod`, `truncate` and `utimensat`](bugs/mount/estale-from-calls-by-path.md)
- [A failed asynchronous write truncated another client's data](bugs/mount/failed-asynchronous-write-truncated.md)
- [A lock call that failed had changed its owner's locks (14.3, 4.9, 4.16)](bugs/mount/failed-lock-call-changed-locks.md)
- [A lock stayed held after its revalidation had failed (4.9)](bugs/mount/failed-revalidation-kept-its-lock.md)
- [A killed process could not exit during an outage (4.6)](bugs/mount/fatal-signals-during-an-outage.md)
- [`fchmod` passed through a fenced descriptor](bugs/mount/fchmod-by-a-process-without-a-lock.md)
- [`fence-status` omitted the fence of stores (62.26)](bugs/mount/fence-status-omitted-store-fence.md)
- [The `first_lock` of a second open waited under another owner](bugs/mount/first-lock-of-redundant-open.md)
- [A mount's first size refresh needed the root directory's lock (4.20)](bugs/mount/first-size-refresh-needed-the-root-lock.md)
- [`flock -n` blocked, and ignored signals](bugs/mount/flock-second-open.md)
- [A `flock` upgrade released its lock without a write-back (62.9)](bugs/mount/flock-upgrade-skipped-write-back.md)
- [A new mount is fenced at another mount's former bind path (83.1)](bugs/mount/former-bind-path-fenced-new-mount.md)
- [`fstat` missed an append while an `ftruncate` waited (62.12)](bugs/mount/fstat-stale-during-truncation.md)
- [`getcwd` failed after a `mkdir` of a moved directory](bugs/mount/getcwd-after-a-directory-move.md)
- [`getcwd` failed after a repeated `mkdir` of a moved directory (4.19)](bugs/mount/getcwd-after-a-repeated-mkdir.md)
- [A grant left a writable file stale for other processes (62.5, remainder)](bugs/mount/grant-skipped-writable-file.md)
- [The server's mount hung after a move of the data directory (62.14)](bugs/mount/host-mount-hung-after-data-directory-move.md)
- [The server's own mount lost its locks at a failover](bugs/mount/host-mount-lost-its-locks-at-a-failover.md)
- [The server's own mount trusted any server, and depended on its data directory](bugs/mount/host-mount-trusted-any-server.md)
- [A name stayed absent after another client had created it](bugs/mount/kernel-entry-timeouts.md)
- [`link` gave `ENOENT` for an existing file (4.24)](bugs/mount/link-count-of-zero.md)
- [`link` gave `ENOENT` beside an `unlink`, a `chmod` and a listing (45.2)](bugs/mount/link-failed-after-listing.md)
- [A link onto an existing lock file waited 10 s (4.26)](bugs/mount/link-onto-a-lock-file-stalled.md)
- [A `link` blocked the mount's root directory for 10 s](bugs/mount/link-waited-for-a-size-refresh.md)
- [A listing omitted a symbolic link that was being replaced](bugs/mount/listing-omits-replaced-link.md)
- [A lock outlived the last `File`](bugs/mount/lock-after-last-close.md)
- [A lock call failed after `umount -l`, but the lock stayed](bugs/mount/lock-after-lazy-unmount.md)
- [One lock after appends to many files stalled for a minute (62.17)](bugs/mount/lock-after-many-appends-stalled.md)
- [A lock call failed with `EBADF`, but its lock stayed (4.16)](bugs/mount/lock-wait-on-a-closed-descriptor.md)
- [`lockf(F_TEST)` missed an OFD lock of its own process (62.23)](bugs/mount/lockf-test-missed-own-description-lock.md)
- [Under `map_to_user`, a user with another local ID cannot append to its own file (open)](bugs/mount/mapped-user-cannot-append-to-own-file.md)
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
- [A moved file could not be opened through a bind mount (78.4)](bugs/mount/moved-file-could-not-be-reopened.md)
- [An inotify watch or bind mount of an open file's new name got a substitute (87.2)](bugs/mount/new-name-of-open-file-had-other-inode.md)
- [A file's new owner got `EPERM` beside a preempted lookup (45.4)](bugs/mount/new-owner-beside-preempted-lookup.md)
- [A file's new owner got `EPERM` after another process's `stat` (45.4)](bugs/mount/new-owner-refused-after-stat.md)
- [`RWF_NOAPPEND` of an untraceable caller appends (3.10): a failed attempt](bugs/mount/noappend-of-untraceable-caller.md)
- [The reuse of an OFD lock's owner ID did not reproduce](bugs/mount/ofd-owner-reuse.md)
- [`F_OFD_GETLK` with `F_UNLCK` reported the locks of others](bugs/mount/ofd-query-missed-own-lock.md)
- [Opens stalled beside a repeated `fallocate` (3.29)](bugs/mount/open-stalled-beside-fallocate.md)
- [Opens stall beside repeated fallocate and truncation (3.29): not fixed](bugs/mount/open-stalls-beside-fallocate.md)
- [An open with a zero timeout waited without a bound](bugs/mount/open-without-a-wait.md)
- [An orphan of a lock holder passed the mount's fence](bugs/mount/orphan-passed-the-fence.md)
- [Another process's mapping was stale after a grant (62.5)](bugs/mount/other-process-mapping-stale-after-grant.md)
- [A mount's own working directory kept it fenced (62.13)](bugs/mount/own-working-directory-kept-mount-fenced.md)
- [A page read deadlocked with the mount's report of a size (78.2)](bugs/mount/page-read-deadlocked-with-size-report.md)
- [A path gave ESTALE after another client had renamed two of its components (78.1)](bugs/mount/path-with-two-moved-names-gave-estale.md)
- [A predicted open outlived a `stat` or an `unlink` (62.29, 68.17)](bugs/mount/predicted-open-outlived-other-calls.md)
- [`revoke --pid` could deadlock with an execve (9.16)](bugs/mount/process-revocation-blocked-execve.md)
- [`revoke --pid` delayed every unlock of the mount](bugs/mount/process-revocation-delayed-all-unlocks.md)
- [`revoke --pid` hit a process with a reused ID (62.25)](bugs/mount/process-revocation-hit-reused-pid.md)
- [Two clients succeeded in the same rename (62.7)](bugs/mount/racing-renames-both-succeeded.md)
- [A plain reader of `-shm` blocked a WAL database on other mounts (62.30)](bugs/mount/reader-of-wal-index-blocked-other-mounts.md)
- [Linux 6.12 drops an entry whose revalidation fails (16.3 to 16.5)](bugs/mount/refused-revalidation-drops-entry.md)
- [A restarted mount exposed the directory under it (16.1)](bugs/mount/remount-exposes-local-directory.md)
- [A remount fenced a process that had no lock](bugs/mount/remount-fenced-a-process-without-a-lock.md)
- [A removal emptied the descriptors of a moved directory (4.4)](bugs/mount/removal-of-a-moved-directory.md)
- [Extended attributes of a removed directory gave `ESTALE` (62.31)](bugs/mount/removed-directory-attributes-gave-estale.md)
- [A rename in the root deadlocked with a write after an eviction (62.8)](bugs/mount/rename-deadlocked-with-write-after-eviction.md)
- [Two clients succeeded in renaming an open file (62.7, remainder)](bugs/mount/rename-of-moved-open-file-succeeded.md)
- [An open through /proc/self/fd ignored another client's chmod (78.3)](bugs/mount/reopen-ignored-changed-mode.md)
- [A revoked mount reopened a file as another user (62.24)](bugs/mount/reopen-used-another-users-credentials.md)
- [A restarted mount had no fence](bugs/mount/restarted-mount-had-no-fence.md)
- [A revocation froze a mount with many locked files (62.16)](bugs/mount/revocation-of-many-files-froze-mount.md)
- [`revoke --pid` left ways to write](bugs/mount/revoked-process-dependents.md)
- [`revoke --pid` left the process's lock wait blocked (72.2)](bugs/mount/revoked-process-kept-waiting.md)
- [A reader saw a revoked process's stores](bugs/mount/revoked-stores-in-a-shared-page.md)
- [Samba's close of one handle ended another handle's shared lock (63.1)](bugs/mount/samba-close-ended-another-handles-lock.md)
- [Samba's oplocks gave one lock to two holders (14.9)](bugs/mount/samba-oplocks.md)
- [`sendfile` returned zeros beside a remote and a local truncation (62.6 and 62.11, remainders)](bugs/mount/sendfile-beside-two-truncations.md)
- [`serve --mount` took a detached mount for a mounted one (62.2)](bugs/mount/server-took-detached-mount-for-mounted.md)
- [`serve --mount` was ready before its mount (71.2)](bugs/mount/server-was-ready-before-its-mount.md)
- [A shared lock failed for another process's refused stores (45.1)](bugs/mount/shared-lock-reports-refused-stores.md)
- [A sharer with a second descriptor passed the fence](bugs/mount/sharer-with-a-second-descriptor-passed-the-fence.md)
- [A short page read and a local truncation waited for each other (73.1)](bugs/mount/short-page-read-blocked-truncation.md)
- [`sendfile` returned zeros that the file never had (62.6)](bugs/mount/short-page-read-returned-zeros.md)
- [SIGINT left an unused mount in place](bugs/mount/sigint-left-an-unused-mount.md)
- [SIGINT to `serve --mount` unmounted the operator's file system (62.15)](bugs/mount/sigint-unmounted-other-file-system.md)
- [Squashed root passed a private directory through the mount's cache](bugs/mount/squashed-root-used-cached-names.md)
- [A stopped mount's mappings stay stale (3.9): a failed attempt](bugs/mount/stale-pages-of-stopped-mount.md)
- [The successor of a terminated mount of 0.4.0 had no fence (62.10)](bugs/mount/successor-of-0-4-0-had-no-fence.md)
- [The successor of a moved mount had no fence (62.3)](bugs/mount/successor-of-moved-mount-had-no-fence.md)
- [A mount that started before the system bus never prepared for a suspend (71.3)](bugs/mount/suspend-was-missed-without-bus.md)
- [SIGTERM of a busy mount exposed the local directory (62.1)](bugs/mount/terminated-mount-exposed-local-directory.md)
- [An interval timer starved a free lock and a downgrade (62.18, 62.19)](bugs/mount/timer-signals-starved-locks.md)
- [An open with O_TRUNC truncated after its lock had passed on (16.2)](bugs/mount/truncating-open-pending-at-lock-loss.md)
- [A truncation through a bind mount left the open file stale (83.5)](bugs/mount/truncation-through-detached-inode.md)
- [Truncations on two mounts delayed unrelated locks for seconds (73.3)](bugs/mount/truncations-delayed-unrelated-locks.md)
- [An `unlink` behind a new write blocked its directory](bugs/mount/unlink-behind-a-new-write.md)
- [`unlink` of a file that another client keeps recreating gave `ESTALE` (62.22)](bugs/mount/unlink-of-recreated-file-gave-estale.md)
- [An unlock queued behind another process's page drop (43.2, fixed)](bugs/mount/unlock-queued-behind-a-page-drop.md)
- [An unmapped ACL entry gave `EINVAL` in a user namespace (68.20)](bugs/mount/unmapped-acl-entry-failed-all-users.md)
- [A detached mount unmounted its successor](bugs/mount/unmount-of-a-successor.md)
- [A link and a volume's first lookup blocked their directory (4.10)](bugs/mount/waits-under-a-directory-lock.md)
- [A WAL database in a snapshot was unreadable (68.21)](bugs/mount/wal-database-in-snapshot-was-unreadable.md)
- [Before Linux 6.9, the watchdog kept a killed mount hanging (71.9)](bugs/mount/watchdog-kept-killed-mount-hanging.md)
- [A write's reply left the kernel with a wrong size (83.3, 83.4)](bugs/mount/write-reply-left-wrong-size.md)
- [Writes were acknowledged after a writeback error](bugs/mount/writeback-error-was-delayed.md)
- [`FALLOC_FL_ZERO_RANGE` beside a truncation left a third size (83.6)](bugs/mount/zero-range-beside-truncation-left-other-size.md)
- [FALLOC_FL_ZERO_RANGE deadlocked with a page read after another client's truncation (78.5)](bugs/mount/zero-range-deadlocked-with-page-read.md)
- [`FALLOC_FL_ZERO_RANGE` zeroed the range and then failed with `EDQUOT` (41.20)](bugs/mount/zero-range-failed-after-zeroing.md)

## bugs/replication

- [A backup that started during a failover lacked an unstable write (72.3)](bugs/replication/backup-during-a-failover-lacked-a-write.md)
- [A backup held a write that the group discarded (67.5)](bugs/replication/backup-held-an-uncommitted-write.md)
- [One bulk writer made backups on the primary fail (85.3)](bugs/replication/bulk-writer-failed-backups-on-the-primary.md)
- [Copied directories formed a group (7.2, partly open)](bugs/replication/copied-directories-formed-a-group.md)
- [A power loss during the recovery from etcd's loss kept intact members out (76.3)](bugs/replication/crash-during-a-rebuild-excluded-members.md)
- [A damaged last copy was erased](bugs/replication/damaged-last-copy-was-erased.md)
- [An earlier version rejoined an upgraded group](bugs/replication/earlier-version-rejoined-an-upgraded-group.md)
- [An empty member of 0.3.0 stops a half-upgraded pair (7.24, open, not attempted)](bugs/replication/empty-earlier-member-stops-a-pair.md)
- [etcd's failure during a switchover left no primary (46.12)](bugs/replication/etcd-failure-during-a-switchover.md)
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
- [A member that was restored with its memory took over (65.6)](bugs/replication/member-restored-with-its-memory-took-over.md)
- [A name service outage left the group without a primary (65.9)](bugs/replication/name-service-outage-stopped-a-failover.md)
- [No takeover just after a complete snapshot (7.25, open, not attempted)](bugs/replication/no-takeover-after-a-complete-snapshot.md)
- [Old disk images elected each other](bugs/replication/old-disk-images-elected-each-other.md)
- [Without etcd, an old image gave a replaced primary its lease back (84.7)](bugs/replication/old-image-revived-a-replaced-primary.md)
- [A replaced primary answered after an older image had shortened a promise (65.15)](bugs/replication/old-image-shortened-a-promise.md)
- [An older image won the election while a member was being removed (65.1)](bugs/replication/old-image-won-during-a-removal.md)
- [A pair's snapshot destroyed the second copy first](bugs/replication/pair-snapshot-destroyed-the-second-copy.md)
- [A primary whose machine was paused kept its lease (84.5)](bugs/replication/paused-primary-kept-its-lease.md)
- [A primary that lost large packets stayed](bugs/replication/primary-that-lost-large-packets-stayed.md)
- [A primary that alone lacked etcd let no member rejoin (65.16)](bugs/replication/primary-without-etcd-admitted-no-voter.md)
- [A primary without etcd kept a stalled standby (7.23, fixed)](bugs/replication/primary-without-etcd-kept-a-stalled-standby.md)
- [A primary that had never reached etcd neither replied nor handed over (7.19, fixed)](bugs/replication/primary-without-etcd-never-replied.md)
- [A read failed although other members had the block](bugs/replication/read-error-despite-intact-replicas.md)
- [An older image could lead a group that had just been rebuilt](bugs/replication/rebuilt-group-had-no-commit-position.md)
- [A proposal that etcd had refused bound all later commits (65.12)](bugs/replication/refused-proposal-bound-all-commits.md)
- [Removing a member stopped the group](bugs/replication/removing-a-member-stopped-the-group.md)
- [Shrinking five members to three left no voter (65.3)](bugs/replication/removing-two-members-left-no-voter.md)
- [Block repair took one member's partial answer as final (65.14)](bugs/replication/repair-asked-only-one-member.md)
- [A replaced machine under its old name stalled a pair (65.13)](bugs/replication/replaced-machine-stalled-a-pair.md)
- [A replaced primary answered administration commands](bugs/replication/replaced-primary-answered-commands.md)
- [A restarted standby did not count in a takeover (65.8)](bugs/replication/restarted-standby-did-not-count.md)
- [A restored etcd elected a stale member](bugs/replication/restored-etcd-elected-a-stale-member.md)
- [After a restore of etcd, a stale member overwrote a longer log of the same epoch (65.2)](bugs/replication/restored-etcd-of-the-same-epoch.md)
- [A returning member erased acknowledged writes (65.4)](bugs/replication/returning-member-erased-acknowledged-writes.md)
- [Returning members served beside the last copy](bugs/replication/returning-members-served-beside-the-last-copy.md)
- [A rewind hid the earlier log (7.12, fixed)](bugs/replication/rewind-hid-the-earlier-log.md)
- [A primary handed over when readers saturated its link](bugs/replication/saturated-primary-handed-over.md)
- [A shortened primary lease gave two primaries](bugs/replication/shortened-primary-lease-gave-two-primaries.md)
- [SIGTERM during a switchover took 13 s (84.8)](bugs/replication/sigterm-during-a-switchover.md)
- [No failover happened while etcd was slow (65.17)](bugs/replication/slow-etcd-stopped-failovers.md)
- [A standby with a smaller log destroyed its kept copy (65.7)](bugs/replication/smaller-log-destroyed-the-kept-copy.md)
- [Damage in a snapshot was copied to a new member](bugs/replication/snapshot-damage-was-copied.md)
- [A snapshot needed more space than the data](bugs/replication/snapshot-needed-more-space-than-the-data.md)
- [A snapshot overwrote the only in-sync standby (7.17, fixed)](bugs/replication/snapshot-overwrote-the-only-in-sync-standby.md)
- [A primary with a stalled block pool stayed](bugs/replication/stalled-block-pool-kept-its-primary.md)
- [A primary whose disk stalled stayed while clients only read (65.10)](bugs/replication/stalled-reads-kept-their-primary.md)
- [Two faults after a stall of several members (89.1, 89.2)](bugs/replication/stalled-standbys-elected-nobody.md)
- [A standby trusted a primary without its lease (7.13)](bugs/replication/standby-trusted-a-primary-without-its-lease.md)
- [A standby with an equal disk deadlocked](bugs/replication/standby-with-an-equal-disk-deadlocked.md)
- [A standby without a free block stopped all commits (46.10)](bugs/replication/standby-without-a-free-block-stopped-commits.md)
- [One standby without etcd blocked every handover (65.11)](bugs/replication/standby-without-etcd-blocked-handovers.md)
- [A primary with one starved standby does not hand over (7.21, open, attempt failed)](bugs/replication/starved-only-standby-gets-no-handover.md)
- [A switchover excludes the last member of 0.3.0 (7.22)](bugs/replication/switchover-excludes-the-earlier-primary.md)
- [A switchover just after etcd had failed stopped the group](bugs/replication/switchover-just-after-etcd-failed.md)
- [A switchover waited for a stalled block pool (7.18, fixed)](bugs/replication/switchover-waited-for-a-stalled-pool.md)
- [A new primary served a client that a reload had removed (68.12)](bugs/replication/takeover-used-outdated-rules.md)
- [The simulator expected a group to survive two lost disks](bugs/replication/two-images-with-earlier-disk-ids.md)
- [Two older images lost a write without a warning (65.5)](bugs/replication/two-old-images-lost-a-write-silently.md)
- [The limit on the uncommitted log kept a slow standby, and made writers spin (94.1, 94.2)](bugs/replication/uncommitted-limit-kept-a-slow-standby.md)
- [An unreadable log blocked a catch-up (7.16, fixed)](bugs/replication/unreadable-log-blocked-catch-up.md)
- [A primary with an unreadable pool stayed (46.11)](bugs/replication/unreadable-pool-kept-its-primary.md)
- [Unstable writes outran the standbys (85.2, 85.4)](bugs/replication/unstable-writes-outran-the-standbys.md)
- [One rolling restart that upgraded a group and removed a member stopped it (76.2)](bugs/replication/upgrade-with-a-removal-stopped-the-group.md)

## bugs/server

- [The server aborted at a limit on threads (60.17)](bugs/server/abort-at-a-thread-limit.md)
- [Writers on a busy link were disconnected until they lost their locks (60.3)](bugs/server/busy-link-cost-writers-their-locks.md)
- [At `max_connections`, a running lock holder could not reconnect (70.1)](bugs/server/connection-limit-kept-a-holder-out.md)
- [A blocked standard error or user database stopped all service](bugs/server/event-loops-blocked-on-log-and-user-database.md)
- [A client that read over a slow link lost its lock (70.2)](bugs/server/slow-download-counted-as-silence.md)
- [TLS handshakes livelocked after a restart (60.4)](bugs/server/tls-handshakes-livelocked-after-a-restart.md)

## bugs/state

- [Files waited a lease for a clerk that never opened them (2.14)](bugs/state/absent-clerk-blocks-unrelated-files.md)
- [`stat` showed a size and times that a failover then undid (29.1)](bugs/state/attributes-of-uncommitted-change.md)
- [Other clients' bulk writes made a resend outlast two grace periods (70.7)](bugs/state/bulk-writes-delayed-a-resend.md)
- [A kernel client could not unlock while other programs kept its slots busy (63.16, fixed in part)](bugs/state/busy-kernel-host-could-not-unlock.md)
- [A step of the wall clock expired call records](bugs/state/call-records-expired-by-the-wall-clock.md)
- [A cancelled lock stopped delegation, and polling found no dead holder (2.15)](bugs/state/cancelled-lock-and-polling-waits.md)
- [Any client with a restore's name could read a partly restored file (85.20)](bugs/state/client-name-passed-a-restore-mark.md)
- [A crash undid an acknowledged deallocation (60.7)](bugs/state/crash-undid-a-deallocation.md)
- [`flock -s` of a snapshot's file gave EROFS on the kernel client (63.15)](bugs/state/creating-open-of-a-snapshot-file-failed.md)
- [An open truncated the file that it had created before a restart (11.9)](bugs/state/creating-open-truncates-after-restart.md)
- [A killed waiter's request revoked a silent holder (2.10)](bugs/state/dead-waiter-revokes-holder.md)
- [A delayed RESUME_SESSION counted as its client's restart](bugs/state/delayed-resumption-counted-as-a-restart.md)
- [A kernel client's local lock left it unfenced (9.18)](bugs/state/delegated-kernel-lock-was-not-fenced.md)
- [A delegation outlived the reassignment of its volume (84.4)](bugs/state/delegation-outlived-a-reassignment.md)
- [A client was revoked while its reclaim waited for the server's disk (2.9)](bugs/state/disk-stall-during-reclaim.md)
- [O_EXCL succeeded on another host's file (63.10)](bugs/state/exclusive-create-opened-another-hosts-file.md)
- [An exclusive creation created its file twice (11.6)](bugs/state/exclusive-creation-runs-twice.md)
- [A killed job's unlinked file kept a quota full for two weeks (41.3)](bugs/state/expired-client-kept-a-quota-full.md)
- [A handoff lost a reader's locks after a revocation (11.13)](bugs/state/handoff-keeps-ranges-without-access.md)
- [One host's opens and locks exhausted the server's memory (9.3)](bugs/state/host-state-exhausted-memory.md)
- [An invented epoch makes `health` report lost changes (open)](bugs/state/invented-epoch-reports-lost-changes.md)
- [`copy_file_range` on the kernel client gave EINVAL (63.12)](bugs/state/kernel-copy-of-a-hole-gave-einval.md)
- [The limits of `--delegate-to-all-clients` (2.18, open)](bugs/state/kernel-delegations-outlive-their-lease.md)
- [A crash during a kernel client's downgrade lost a lock (2.8)](bugs/state/kernel-downgrade-lost-reply.md)
- [A kernel client's lock in one file does not fully guard another (9.22, open)](bugs/state/kernel-guard-lock-misses-other-files.md)
- [Below `.snapshot`, a kernel client kept its first access result (68.9)](bugs/state/kernel-kept-snapshot-permissions.md)
- [On a kernel client, a lock guards only its own file (9.22)](bugs/state/kernel-lock-guards-only-its-file.md)
- [A kernel client reclaimed a revoked lock (2.3)](bugs/state/kernel-reclaim-of-revoked-lock.md)
- [A kernel client's pending rename outlives its lock (9.24)](bugs/state/kernel-rename-survives-revocation.md)
- [A kernel client's unlock overtook a killed child's queued writes](bugs/state/kernel-unlock-overtook-queued-writes.md)
- [A kernel client's old write landed after its lock had passed on (2.2)](bugs/state/kernel-write-after-lost-lock.md)
- [Any new lock on a kernel client ended its resend window (2.2)](bugs/state/kernel-write-resent-after-another-lock.md)
- [A killed call on a kernel client stalled every unlock of that host (63.11)](bugs/state/killed-call-stalled-kernel-unlocks.md)
- [A killed program's COPY landed after its unlock](bugs/state/killed-kernel-copy-passed-its-unlock.md)
- [A killed program's direct write overwrote the next holder's data (9.23)](bugs/state/killed-kernel-write-was-retried.md)
- [A killed `rm` got a silent holder revoked](bugs/state/killed-removal-revokes-holder.md)
- [A kernel client's large lock let a stale page guard grow without a bound (part of 9.11)](bugs/state/large-lock-grew-the-stale-page-guard.md)
- [Leases ran out while the server read no renewals (2.6)](bugs/state/lease-expiry-on-busy-server.md)
- [A live rename was taken for a killed program's retry (63.5)](bugs/state/live-rename-was-taken-for-a-retry.md)
- [A lock request was never sent](bugs/state/lock-held-back-for-a-delegation.md)
- [LOCK and LOCKT returned statuses that the standard does not allow (14.8)](bugs/state/lock-statuses-outside-the-standard.md)
- [An append under its own lock preceded a resend (60.13)](bugs/state/locked-append-preceded-a-resend.md)
- [After a restart, a lower limit refused locks that were already granted (79.3)](bugs/state/lower-limit-refused-granted-locks.md)
- [A restart lost adjacent locks of 2^64 - 1 bytes (60.10)](bugs/state/merged-range-was-not-reclaimed.md)
- [Mixed waiters for one record stalled the locks of other files (60.15)](bugs/state/mixed-waiters-stalled-other-files.md)
- [With `nconnect`, an unlock overtook a killed program's write (63.6)](bugs/state/nconnect-unlock-overtook-a-write.md)
- [An OPEN that created nothing could report a change of its directory](bugs/state/open-reported-another-creation.md)
- [A mount from another network namespace ended a fence (63.3)](bugs/state/other-network-namespace-ended-a-fence.md)
- [A kernel client with parked writes survived its revocation (9.20)](bugs/state/parked-kernel-writes-survived-revocation.md)
- [One file's waiters delayed other files (2.13)](bugs/state/parked-requests-delay-other-files.md)
- [A parked write was applied after `admin revoke` had returned (11.5)](bugs/state/parked-write-after-revocation.md)
- [Building every path exhausted the memory](bugs/state/paths-exhausted-memory.md)
- [A pause of the server before a recall failed its waiter](bugs/state/pause-before-a-recall-failed-a-waiter.md)
- [A paused group applied writes past their deadline (66.4)](bugs/state/paused-server-applied-expired-writes.md)
- [A server in a paused virtual machine applied changes past their deadline](bugs/state/paused-server-machine-applied-late-changes.md)
- [A planned stop during a reclaim dropped locks from the record (60.1)](bugs/state/planned-stop-narrowed-bounds-during-a-reclaim.md)
- [In an overload, a write into another client's busy bytes returned to the queue's tail (82.2)](bugs/state/queued-write-lost-its-turn.md)
- [A read delegation was granted over an exclusive lock (2.11)](bugs/state/read-delegation-over-lock.md)
- [A read returned a write that a failover then undid (29.1)](bugs/state/read-of-uncommitted-write.md)
- [Polls for a delegation walked every changed block of the file (60.5)](bugs/state/refused-delegations-walked-changed-blocks.md)
- [A refusal at a limit cost a client all its locks (2.7)](bugs/state/refused-downgrade-loses-locks.md)
- [With the manual's mount options, a refused `write` returned success (63.7)](bugs/state/refused-kernel-write-returned-success.md)
- [A kernel client's lock stayed after a refused unlock (9.17)](bugs/state/refused-unlock-kept-a-kernel-lock.md)
- [A repeated `fchmod` undid another client's later one (4.21)](bugs/state/repeated-chmod-after-a-crash.md)
- [A repeated witness report was acknowledged without a commit (60.2)](bugs/state/repeated-witness-report-was-not-durable.md)
- [Files that a rename had replaced filled a quota (41.2)](bugs/state/replaced-files-filled-a-quota.md)
- [ACCESS and the errors of extended attributes showed uncommitted changes (60.14)](bugs/state/replies-showed-uncommitted-attributes.md)
- [A planned restart under load cost a client with many uncommitted files its locks (70.8)](bugs/state/resend-checks-outlasted-grace.md)
- [The resend window refused the writes of new opens (9.19)](bugs/state/resend-window-refused-new-opens.md)
- [A restart forgot a kernel client's pending changes, and a parked OPEN was none](bugs/state/restart-forgot-pending-kernel-changes.md)
- [RESUME_SESSION refused a process that had changed its user (60.11)](bugs/state/resumption-refused-a-former-user.md)
- [Two faults of RESUME_SESSION](bugs/state/resumption-without-a-lease-or-with-a-stale-sequence.md)
- [A restart undid a revocation (2.1)](bugs/state/revocation-undone-by-restart.md)
- [`rmdir` reported an entry that a crash removed (60.18)](bugs/state/rmdir-reported-an-uncommitted-entry.md)
- [The unmount of a second mount ended the fence of the first (63.2)](bugs/state/second-mount-ended-a-fence.md)
- [A pause of the server failed the waiter of a silent holder](bugs/state/server-pause-failed-a-waiter.md)
- [The unmount of one mount ended the fence of another with the same client ID (93.2)](bugs/state/shared-client-id-ended-a-fence.md)
- [Readers of a file with scattered locks stalled all other files (70.6)](bugs/state/shared-range-grants-were-quadratic.md)
- [Two holders after a shorter lease and two restarts (2.4)](bugs/state/shortened-lease-overlap.md)
- [A second open below `.snapshot` started Linux's state recovery (63.14)](bugs/state/snapshot-reopen-started-a-recovery.md)
- [Requests that waited for `.snapshot` escaped the memory limit (60.16)](bugs/state/snapshot-requests-escaped-the-memory-limit.md)
- [Three more ways for a killed program's change to land late (46.6, 46.7)](bugs/state/three-late-changes-of-killed-programs.md)
- [Requests that timers woke slowed the lease clock](bugs/state/timers-slowed-the-lease-clock.md)
- [Two ways to truncate had the wrong checks (2.12)](bugs/state/truncation-checks.md)
- [A crash removed a directory that another client had seen (11.4)](bugs/state/undurable-directory-entry.md)
- [Starvation and waits of over a lease (2.16, 2.17): not fixed](bugs/state/unfixed-starvation-and-waits.md)
- [No remount ended a kernel client's fence if its unmount followed a restart (86.1)](bugs/state/unmount-after-a-restart-kept-a-fence.md)
- [Waiting writes took all the memory that reads need (70.3, 70.4)](bugs/state/waiting-writes-starved-reads.md)
- [A whole restore left kernel clients unfenced (9.21)](bugs/state/whole-restore-left-kernel-clients-unfenced.md)
- [Reads that had waited for a reclaim took gigabytes (70.5)](bugs/state/woken-reads-exceeded-the-buffer-limit.md)
- [A write never returned after a watching mount was revoked (2.5)](bugs/state/write-hang-after-watcher-ends.md)

## bugs/storage

- [A start without the data disk made a new store (12.5)](bugs/storage/absent-data-disk-made-new-store.md)
- [A start without the pool's file destroyed files](bugs/storage/absent-pool-file.md)
- [Appends to one file jammed the write queue](bugs/storage/appends-jammed-the-write-queue.md)
- [The audit log took the reserve, and then no deletion freed space](bugs/storage/audit-log-took-the-reserve.md)
- [Closing a store waited for its writeback (82.3)](bugs/storage/closing-waited-for-writeback.md)
- [Two damaged blocks starved the scrub](bugs/storage/damage-starved-the-scrub.md)
- [Deleting the snapshots did not end a history's damage](bugs/storage/damaged-history-remedy-failed.md)
- [One failed read leaked a deleted snapshot's space](bugs/storage/deleted-snapshot-kept-space.md)
- [A file that was deleted during a read outage kept its space (5.20)](bugs/storage/deletion-in-read-outage-kept-space.md)
- [The records of deleted files filled the disk](bugs/storage/deletion-records-filled-the-disk.md)
- [Overwrites on a nearly full disk got ENOSPC for a few milliseconds](bugs/storage/discarded-tail-counted-as-used.md)
- [A failed write of the log mark's copy was ignored (12.8)](bugs/storage/failed-mark-write-was-ignored.md)
- [A rollback that 1,024 starts followed was not detected (E22)](bugs/storage/failed-starts-hid-a-rollback.md)
- [Writes that waited for erasures blocked all overwrites](bugs/storage/growth-blocked-overwrites-during-erasure.md)
- [Hole punches during a pool stall left a nearly full store unwritable](bugs/storage/hole-punches-outgrew-the-disk.md)
- [Index merges stopped a nearly full store](bugs/storage/index-merges-filled-the-disk.md)
- [A kill during a directory's creation blocked every later start](bugs/storage/kill-during-creation-blocked-the-start.md)
- [Damage to the last frames passed for a torn write](bugs/storage/log-damage-passed-for-torn-write.md)
- [A burst of attributes left a nearly full store unwritable](bugs/storage/logged-rows-were-not-counted.md)
- [New files stopped all checkpoints](bugs/storage/metadata-outgrew-the-disk.md)
- [The migration lost blocks after a minute of read errors](bugs/storage/migration-gave-up-on-read-errors.md)
- [The migration hid a bad sector](bugs/storage/migration-hid-a-bad-sector.md)
- [A new quota was exceeded after a failover](bugs/storage/new-quota-exceeded-after-failover.md)
- [A read error of the past failed a later read](bugs/storage/past-read-error-failed-a-later-read.md)
- [A damaged last frame passed for a torn write after a power loss (5.7)](bugs/storage/power-loss-hid-damaged-frame.md)
- [Prefetch hints had no bound](bugs/storage/prefetch-hints-had-no-bound.md)
- [Queued writes were reordered (80.3)](bugs/storage/queued-writes-were-reordered.md)
- [A closed file filled a quota again, and a resend was refused (60.12)](bugs/storage/quota-refused-a-resend.md)
- [Transient read errors destroyed files](bugs/storage/read-errors-destroyed-files.md)
- [A rename over a file gave a false EDQUOT](bugs/storage/rename-over-a-file-got-edquot.md)
- [Replayed log data was served unverified](bugs/storage/replayed-log-was-unverified.md)
- [The reserve did not return after its use](bugs/storage/reserve-never-returned.md)
- [The released reserve was allocated again before its use](bugs/storage/reserve-was-retaken.md)
- [A restart lost the pool's latest growth](bugs/storage/restart-lost-free-space.md)
- [Unused retained records refused writes for good](bugs/storage/retained-records-refused-writes.md)
- [A rewrite outran the truncation that made its space (46.13)](bugs/storage/rewrite-outran-a-truncation.md)
- [Removing uncached files stopped every write](bugs/storage/small-deletions-starved-writes.md)
- [Small writes to a damaged block were discarded](bugs/storage/small-writes-to-damaged-block.md)
- [Deleting a snapshot stopped a full store](bugs/storage/snapshot-deletion-filled-the-disk.md)
- [A new snapshot was archived into a damaged history](bugs/storage/snapshot-joined-damaged-history.md)
- [Listing a snapshot of a directory loads its whole history (part of 9.11, open)](bugs/storage/snapshot-listing-loads-the-whole-history.md)
- [Repeated truncations filled the disk](bugs/storage/truncations-filled-the-disk.md)
- [A changed byte in a data file of 0.1.0 is served (5.13)](bugs/storage/unmigrated-blocks-are-unverified.md)
- [An unreadable block after the end of the log stopped every start](bugs/storage/unreadable-unused-log-block.md)
- [An upgrade filled the file system of the log](bugs/storage/upgrade-filled-the-log-file-system.md)
- [An upgrade without its data files deleted them](bugs/storage/upgrade-with-absent-data-files.md)
- [Sustained scattered updates stall writes (5.14)](bugs/storage/write-stall-under-scattered-updates.md)
- [A close needed more disk bandwidth than with 0.5.0 (81.1)](bugs/storage/writeback-delayed-commits-on-a-slow-disk.md)

## bugs/testing

- [A store test read files that were in grace for its own client](bugs/testing/absent-creator-kept-files-in-grace.md)
- [The manual contradicted itself in six places (10.5)](bugs/testing/contradictions-in-the-manual.md)
- [A guest's kernel had a double fault at boot](bugs/testing/guest-kernel-double-fault-at-boot.md)
- [A test removed a history before any checkpoint referred to it (10.6)](bugs/testing/history-repair-test-race.md)
- [Tests took a standby that is in sync for a complete copy](bugs/testing/in-sync-was-taken-for-complete.md)
- [A test connected before its IPv6 address had a route](bugs/testing/ipv6-route-came-after-the-connection.md)
- [The leads in the core, the library and access control](bugs/testing/leads-in-the-core-and-the-library.md)
- [A test of the load generator depended on the speed of its host (10.6)](bugs/testing/load-test-update-count.md)
- [The needless election of a slow primary's successor (10.1, fixed)](bugs/testing/needless-election-in-the-group-model.md)
- [The simulator reported an allowed order of two concurrent writes (11.7)](bugs/testing/oracle-read-across-restart.md)
- [The test of random pauses passed only by its seeds](bugs/testing/random-pauses-passed-by-their-seeds.md)
- [A case of `--reassign` raced the group that it reassigns to](bugs/testing/reassignment-case-raced-a-rejoining-group.md)
- [The close failed with TLS unless the server's certificate named 127.0.0.1](bugs/testing/relayed-desktops-failed-with-tls.md)
- [A test's restart of the server waited for that server](bugs/testing/restart-waited-for-its-own-close.md)
- [A case of restores shared a mountpoint with 0.4.0](bugs/testing/restore-case-shared-a-mountpoint-with-0-4-0.md)
- [Review of the checks that were narrowed before 0.3.0 (10.1 to 10.3)](bugs/testing/review-of-narrowed-checks.md)
- [The fault shims missed range syncs (80.1)](bugs/testing/shims-missed-range-syncs.md)
- [A test reconnected to a session that had expired](bugs/testing/silent-host-lost-its-session.md)
- [The SQLite crash test timed out on a busy disk](bugs/testing/sqlite-crash-test-timed-out.md)
- [A fault case hung in its teardown](bugs/testing/teardown-raced-a-restarted-mount.md)
- [Tests expected a diverged member to rejoin](bugs/testing/tests-expected-a-diverged-member-to-rejoin.md)
- [Tests that raced a timer of the product](bugs/testing/tests-that-raced-a-timer.md)
- [Tests under injected stalls](bugs/testing/tests-under-injected-stalls.md)
- [Tests under load and under random delays](bugs/testing/tests-under-random-delays.md)
- [The upgrade tests used the current program as the previous one (10.2)](bugs/testing/upgrade-tests-with-real-releases.md)
- [Checks of 0.5.0 that could not fail, or had become weaker](bugs/testing/weak-checks-of-release-0-5-0.md)
