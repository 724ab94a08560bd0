# Shared client rules must fail closed

## Problem

A server without rules took them from one etcd key, and read a missing key as "no rules". After the
documented recovery from the loss of etcd's data, only a primary with rules of its own put the key back. If
the member with the rules was a standby, every file became readable and writable, and health was ok.

Looking for the whole kind gave four more ways to the same result: the key disappears while the group
serves; the publisher's machine is replaced by an empty one of the same name, which then "withdraws" the
rules; the last copy serves alone; and rules on a member that has never been primary, or on a member of a
group other than the root, were never shared at all.

## Options

| Option | Verdict |
|---|---|
| Any member with rules publishes them when the key is missing | Covers the report, but not a publisher that is down. |
| Put the rules in the replicated log | Exact within a group. It changes the store's format, and other groups would still need etcd. Not built. |
| Every member saves the last publication, and restores it | Chosen. A member that can become primary has a disk with data, and so has the file. |

A missing key now means "unknown", and a member does not reply to clients while that lasts. "No rules" is a
value that only a primary writes, with time 0, so that any saved publication replaces it. A standby may not
write it, because its disk may be empty.

Publications are ordered by calendar time, at least one more than their predecessor. A counter was my first
choice, but it restarts from a stale member's copy after a loss, and a member that returns later would then
undo a newer change.

## Result

The five tests of `SharedRulesTest` fail with the server of 1838a70. What remains: a change of the rules
reaches the other disks within a second, and is lost if etcd and its publisher are both lost in that second.
