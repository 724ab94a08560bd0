# The last copy accepted a revoked client, and an old directory hid its membership

A copy that was not in sync still had the record of a client that the group had revoked, so that client reclaimed its lock and wrote
(fault 12.2). A copy cannot know whether it was in sync: the operator has deleted the key. So every last copy fences all its
recorded clients. One that was in sync loses its clients' locks for nothing.

Directories of 0.1.0, and of 0.3.0 without `replica-rules.json`, showed no sign of their group (fault 7.3). The search for such signs is
replaced by the opposite rule: a directory starts alone without a confirmation only if its log proves a single server or a restore.
Single servers have marked their epochs only since 0.3.0, so one of 0.1.0 or 0.2.0 needs the confirmation once, too.

The file `replica-group.ending` now also covers a former member that starts a new group. Before, a crash between its new identity
and its first mutations lost the grace period.
