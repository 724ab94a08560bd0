# Returning members served beside the last copy

Found by an independent model tester of replica groups. One member continued alone after `replica.json` was
deleted. The other two returned, elected a primary, and a second client got the same lock.

**Cause.** The procedure left the group's etcd key.

**Fix.** A member records its group file in `replica-group.json`. A single server with that file starts only
once etcd has no key for its store. It does not delete the key itself, because the directory may be a copy of
a member of a live group. A directory that last ran 0.3.0 has no such file, and cannot be told from one that
has long served alone; only the corrected procedure protects it.

**Tests.** `group/returning_members_serve_beside_last_copy`

**Cost.** One more step. If etcd is unreachable, the administrator must delete the second file too.
