# Members of 0.4.0 and later only

## Problem

Every earlier protocol had branches in the current source, and 0.3.0's quorum commit was inside the election rules. Three faults
(7.4, 7.22, 7.24) had cases only between 0.3.0 and 0.4.0.

## Decision

`kMinPeerProtocolVersion` is 5, that of 0.4.0. A connection of an earlier member is refused at its Hello, and an etcd value with
`uses_quorum_commit` does not decode. The remedy for that value is to delete the key: a bootstrap compares the logs of all members.
"Run 0.4.0 first" would not work, because the directory has the new format by then.

The wait of 60 s in a directory that recorded no lease stays. It protects against a running primary of 0.3.0, which is now silent.

## The same situations between 0.4.0 and this version

| Fault | Result |
|---|---|
| 7.4, the host's mount is refused | Does not arise: the converted case passes. |
| 7.24, an empty earlier member stops a pair | It would have: a primary streamed to an earlier version only if that disk was in sync. The log's version in etcd now decides alone. Until a primary has served, its rows are those of 0.4.0, so its snapshot is readable. |
| 7.22, the last earlier member cannot rejoin | Still arises, and is a limit. After that member fails, the others must serve, and they log typed rows. Avoiding that needs a second writer for the old rows. Handing the role back after a switchover would cover only half of it, and would delay the last step of every upgrade by up to 0.75 s, the time for which an exited member counts as reachable. |
