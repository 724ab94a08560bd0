# Commit on all voters by default

## Problem

0.5.0 [committed on a majority](commit-on-a-majority.md), with a [primary lease of 400 ms](short-primary-lease.md). Model testers then showed what 0.4.0 had not had:

- Two older images, or one and an empty disk, lost a write that the third voter lacked ([65.5](../../bugs/replication/two-old-images-lost-a-write-silently.md)).
- A standby that had restarted could not complete a takeover ([65.8](../../bugs/replication/restarted-standby-did-not-count.md)).
- The short lease replaced primaries on a busy host, so most tests had moved to 1 s, and did not test the default.

## Decision

The default is `commit = "all"`, with a lease of 1 s. The users keep ledgers, so durability outranks the wait for a paused standby. A majority stays as a setting.

## Cost

One client writes 4 KiB every 20 ms for 3 s, open loop, to three members on tmpfs. A member gets SIGSTOP after 0.5 s. The rules alternated, three runs each, on four
cores of a host with a load average above 100. The figures are the waits in milliseconds.

| Fault | Statistic | All, lease 1 s | Majority, lease 0.4 s |
|---|---|---|---|
| None | Median | 1.2, 1.6, 1.3 | 1.3, 1.2, 1.1 |
| None | Longest | 15, 43, 52 | 19, 60, 16 |
| A standby is paused | 90th percentile | 115, 118, 79 | 8, 11, 2 |
| A standby is paused | Longest | 385, 388, 352 | 27, 54, 9 |
| The primary is paused | Longest | 1,049, 1,063, 1,040 | 437, 488, 436 |

A first series with a write every 5 ms is not usable: beside other tests on those cores, even its runs without a fault had medians of 3 to 1,540 ms.

The failure of a standby during an etcd outage stops the group, because it cannot leave the voters.

## Upgrade

The primary's setting applies, and the rule is part of etcd's value. A group of 0.5.0 keeps its majority while one of its members serves. The first new primary
proposes `all` like any other change: commits satisfy both values, and it proposes only once every voter has all earlier commits. `GroupScheduleTest` mixes both
rules and their leases, and `group/upgrade_under_load` starts from 0.5.0.
