# A full or restored etcd stopped a switchover

Members took a successful read for an available etcd. At its space quota etcd answers reads and refuses writes. After a restore it
returns an older value, against which no compare-and-swap of a member can succeed. In both cases `health` was ok, and a switchover
released an epoch that nobody could claim (fault 12.7).

Each member now probes every two leases with a transaction whose comparison is false. etcd checks the quota and the permissions for
both branches, so the probe is refused exactly when a write would be, and creates no revision. A switchover probes first.

The probe does not replace the read. It waits for etcd's disk, so its timeouts would make a busy etcd look unavailable. Only a
definite refusal counts.

A reply that is older than the state that the member knew when it sent the request proves a restore. Comparing with the state at
the reply would be wrong, because a heartbeat can overtake it. The first version left that check to the poll, and a test
that restored etcd between two polls stopped the group. So the probe before a switchover reads the key too.
