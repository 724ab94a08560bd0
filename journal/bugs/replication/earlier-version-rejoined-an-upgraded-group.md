# An earlier version rejoined an upgraded group

Found by an independent model tester of replica groups. One machine of an upgraded pair was rolled back. Once
the other restarted, it received newer entries and became primary; 0.1.0 crashed on them.

**Cause.** A primary assumed that no newer version had served while that disk ID was in sync.

**Fix.** etcd holds the log's protocol version. A primary raises it before it serves, and streams to no member
below it.

**Tests.** `group/earlier_version_rejoins`

**Cost.** One more etcd request in the last failover of an upgrade.
