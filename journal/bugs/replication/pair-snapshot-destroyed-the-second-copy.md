# A pair's snapshot destroyed the second copy first

Known from earlier work, and reproduced by an independent model tester of replica groups. The standby of a
pair returned with an old image, and the primary's disk was lost during the snapshot. Files that the standby had
held all along were lost too.

**Cause.** The installer began with a checkpoint that marks the store as incomplete, so that it could resume and reuse
the blocks of replaced data.

**Fix.** Released blocks are reused only after a checkpoint. In a group of two, the installer therefore writes none
until the last chunk. The previous checkpoint and log stay valid, and one checkpoint with a new log salt replaces them.
A side copy of the directory was rejected: it doubles the space and the time in which the pair does not serve.

**Tests.** `group/known_16_snapshot_in_group_of_two`, `group/interrupted_snapshot_in_group_of_two`,
`RandomReplicaCopyTest.AKeptStoreSurvivesEveryInterruption` and
`ReplicaCopyTest.APowerLossAtAnyDiskOperationLeavesTheKeptStoreOrTheNewOne`.

**Cost.** Such a snapshot does not resume, and needs free space for the changed blocks.

**Without that space (7.5, fixed).** At first the standby gave up its copy with under about 128 MiB left, and after `ENOSPC` it
asked for a full copy. It now does neither. The attempt fails, repeats every five leases, and `admin group` names the member. The
pair does not serve until an administrator adds space or empties the directory. The first standby of a former single server is
exempt: its copy has never counted. `group/interrupted_snapshot_in_group_of_two --small-disk` used to require the catch-up on the
small disk. It now requires the intact copy, and the catch-up after the disk has grown.

**Limit.** If the standby's log is damaged or smaller than `log_size_mib`, the store is incomplete while the log is created
after the last chunk.
