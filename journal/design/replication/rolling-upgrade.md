# Upgrading a group while it serves

## Problem

Version 0.1.0 refuses any peer, heartbeat or etcd value whose `format_version` is not 1, and its
compare-and-swap compares the value in etcd with its own encoding of the state that it expects. One
more field in that value would make every swap of a 0.1.0 member fail for ever. Meanwhile the new store
adds log operations and rows that 0.1.0 cannot apply, and several other features add rows of their own.

## Options

| Option | Verdict |
|---|---|
| Stop the whole group for the upgrade | Simple, and an outage for every later format change too. |
| Gate each new log operation on a group-wide version, as etcd does | Every feature needs a second code path for the mixed period, and one forgotten gate corrupts a standby. Not built. |
| Let only the oldest version stand for election | A 0.1.0 member does not know the rule. It also promotes only if a follower's log is no longer than its own, so an upgraded standby that is a few entries ahead would block it. Not built. |
| **Elect as before; a newer primary hands over before it serves** | Built. |

The newer primary logs only its epoch record, which has the same encoding in all versions. That brings
the older standby level with it, and it then steps down in that standby's favor. The rule lives in
`GroupMember::may_serve` and `may_stream_to`, and no feature knows about it. The only requirement left is
that a program reads what earlier ones wrote. The price is one extra election when an upgraded member
wins, and that an old member which was out of sync at the last step stays out until it is upgraded.

`format_version` stays 1. The protocol version is a new JSON member of the heartbeat and a trailing XDR
field of the greeting; 0.1.0 ignores both. A state that version 1 can express is still written byte for
byte as version 1 writes it.

## Compare-and-swap by revision

A member often learns the state from a heartbeat, which has no revision. Adding the revision to
heartbeats would have made it part of the core's state. Instead the driver remembers the last entry that
it read, and reads first if the expected state is another. That costs one etcd round trip, only if the
state changed within the last poll. The value is compared too, as read, because an etcd that has lost its
data counts revisions from the start again.

## Evidence

- `RollingUpgradeTest`, started with the 0.1.0 program, passes in both orders with a held lock and three
  writers.
- Under the close at 3% of its size, with the storage format changing too, the three restarts left a clean
  history, no gap in writes above 0.04 s, and three stores that pass `check` (one run).
- Two in five random schedules of `GroupScheduleTest` now upgrade members in between the other faults,
  and fail if a standby gets an entry of a later version. 20,000 schedules pass.

## etcd's errors were never seen

Adding authentication showed that every refusal by etcd had been logged as "request failed: Read". The
gateway ends an error response with an HTTP trailer, which cpp-httplib 0.11 takes for a broken chunk. The
status and body have arrived by then, so the client now uses them.

Speaking gRPC would have removed the need for the gateway, which etcd turns off under `--config-file`. It
would add gRPC and protobuf to every server for two calls, so the error names the setting instead.

## Protocol version 3

Version 0.3.0 changes neither the log nor snapshots on the wire, and mixed groups ran with either version as primary.
The protocol version still rises, because a successor must honor what its predecessor granted. A 0.2.0 server waits
50 ms for directory leases that now last 0.5 s, and a switchover is faster than that. `RollingUpgradeTest` and
`SnapshotUpgradeTest` pass when started with the 0.2.0 program.
