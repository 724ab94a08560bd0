# Returning members served beside the last copy

Found by an independent model tester of replica groups. One member continued alone after `replica.json` was
deleted. The other two returned, elected a primary, and a second client got the same lock.

**Cause.** The procedure left the group's etcd key.

**Fix.** A member records its group file in `replica-group.json`. A single server with that file starts only
once etcd has no key for its store. It does not delete the key itself, because the directory may be a copy of
a member of a live group. A directory that last ran 0.3.0 has no such file. It is recognized by `replica-rules.json`
together with a last log position in the range of indexes that groups use. The single server then adds the record
and refuses to start, until the administrator deletes the etcd key and the record. `replica-group.checked` keeps the
record from being added twice. A directory of 0.2.0 is recognized by a last epoch that starts at index 0, where only that version's groups
start one. That check does not change the store.

**No fix for the rest of 7.3.** In 0.1.0, `CommitPipeline::begin_epoch` starts every epoch at index 0, and `replica.json` is the only
file that replication adds. Once the administrator has deleted it, nothing marks the directory as a member's or names its etcd.
0.3.0 starts a group's epochs in the range that 0.2.0 uses for single servers, so the same holds until it writes `replica-rules.json`,
at its first exchange with etcd. Refusing these directories would refuse the upgrade of single servers.

**Tests.** `group/returning_members_serve_beside_last_copy`, also with `--from-release [0.2.0]`; with
`--from-release 0.1.0` it is the open case. Also
`group/last_copy_of_earlier_version_upgrades`.

**Cost.** One more step. If etcd is unreachable, the administrator must delete the second file too.
