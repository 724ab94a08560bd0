# One slow member

## Problem

A commit waits for every in-sync replica, and a standby left the set only after 400 ms. One that was 50 ms slow
therefore delayed every durable write for as long as it lasted, and health was ok.

## Two designs

**Removal** (`9305b15` as measured here). The primary records how long ago the faster standby reached the position
that the other still lacks, and removes a standby that is late for a tenth of the time.

**Commit on the faster standby** (`8a3f622`). It includes removal, to bound the lag and to name the member. One
in-sync standby may lack a committed entry, which has three consequences:

- A takeover compares the logs of two replicas that have not restarted, or of any three.
- A claim cannot shrink the set. The new primary does that with a second etcd request, once the rest have caught up.
- While a removal is pending, commits wait for the standbys that remain.

Spin confirmed these rules (797,382 states), and found a loss without the comparison, without the distrust of a
restarted member, and without either rule for removal. The seeded schedules found what the model's single entry
could not: at seed 295 the new primary was itself the lagging replica, because its longest log was not durable yet.
After that fix, 6,000 group schedules and 3,000 full simulations passed.

## Comparison

A tenth of the close on each of three groups, on separate virtual machines with a round trip of 2 to 3 ms. One standby
slowed down 3 s before the storm. Cells have each group's p99 in ms, and every history passed. In the last two rows
one group had no figures: its set-up missed the start, and the killed desktops blocked its later runs.

| Fault | Handoff: neither | Removal | Faster standby | Desktops in the 3 s before the storm: removal | Faster standby |
|---|---|---|---|---|---|
| None | 26, 16, 16 | 22, 18, 15 | 27, 20, 16 | 8, 9, 7 | 9, 8, 7 |
| 50 ms delay | 243, 214, 142 | 31, 23, 52 | 25, 22, 22 | 75, 88, 61 | 11, 7, 12 |
| 10% loss | 93, 29, 377 | 218, 26, 88 | 19, 65, 60 | 92, 101, 84 | 13, 11, 13 |
| 200 disk operations/s | 597, 585 | 21, 15 | 18, 17 | 44, 33 | 7, 7 |
| No CPU for 30 ms of every 60 | 94, 69 | 15, 18 | 14, 40 | 11, 12 | 6, 11 |

With the delay beginning at the storm's start, two groups had 131 and 83 ms with removal, and 60 and 43 ms with the
faster standby.

We had expected the faster standby to win undisturbed closes too, since it waits for the minimum of two round trips
instead of the maximum. It did not: a write's median in the storm was 7.9, 7.1 and 6.6 ms against 7.9, 7.3 and 6.0.
Its gain is the 0.25 s before a removal. Its price is permanent: after a power loss it needs all three members, where
two suffice now, because one restarted replica may lag and the other may be an old image. **We kept removal.** It has
a similar weakness only while a member is out, and health reports that.

## What the first detector got wrong

| Observation | Cause | Change |
|---|---|---|
| Under loss the standby returned after 2 to 3 s, and stalled the storm. | Loss shows as a 200 ms stall about once a second, so a short probation often has none. | Count TCP retransmissions. Handoff p99 went from 218, 26, 88 to 24, 13, 62 ms, on other machines, with no return. |
| Populating files removed a standby in three of four groups. | A closed loop puts its whole queue at the slowest link, however small the difference. | During bulk writes, compare rates instead of lag. No removal in three groups afterwards. |
| With every link delayed, the 400 ms timeout removed standbys in turn. | It measured lag against the primary. | Measure against the fastest other standby. |
| A delayed or starved primary removed a standby, and then had no two standbys to hand over to. | It feeds its streams unevenly. | No standby is charged while the primary is late. |
| A primary with a capped disk stayed: 602 and 1,105 ms. | A batch is sent after the previous local sync, so the standbys' latency, which widens the margin, included that disk. | Measure from the send: 26, 19, 49 ms. |
| Three of six delayed or lossy primaries stayed for 9 s. | The load began with the fault, and a rise past half a core counted as a surge. | The floor is one core. |
| A paused standby returned a second later than before. | It was late before it was silent. | Silence ends a probation. |
| Random schedules ended with a member still out. | Probations of 1, 8 and 64 s punished two unlucky stalls. | 1, 2, 4, 60 and 600 s. |
| One handover in the storm stopped writes for 1.4 s; 14 others for 0.05 to 0.2 s. | The primary stepped down with batches in flight. The other standby ended up ahead, and waited a lease after a second claim. | Drain the streams first, as a switchover does. Not measured across machines. |

[docs/replication.md](../../../docs/replication.md#measurements) has the figures with all but the last change. The target
was 1.5 times the undisturbed handoff p99. Of 24 runs with a fault 3 s before the storm, 17 met it. Six of the other
seven were on one group. In all seven the median of cold reads, which involve no standby, was also 1.6 to 3.1 times
its undisturbed value.

## A slow primary or a busy one

Only the primary serves clients, so overload looks like slowness, and a handover under overload only adds a reclaim.
No signal separates the two in every case. A rise in CPU time and bulk writes excuse the primary. The rest is bounded:
a successor must keep up for 5 s before it may hand over, and for ten minutes if the role has come back to it. Equal
packet loss on all links can thus cost one needless handover, since the standbys have no stream between them to
compare with. A primary that slows down in a full-size storm stays until its CPU use has been level for some seconds.

## Round trips of a durable write

The floor on these machines is two round trips and a sync, 4.7 to 6 ms. Before the storm, medians were 4.7 to 6.0 ms on
one set of machines and 5.2 to 9.4 on another; in the storm 6 to 8.4, and 9 to 13. The handoff's median is now that of
a durable write. We did not shorten the write. What remains to try is sending a batch while the previous local sync
runs, and sending from the commit thread.

## A livelock that the longer runs found

At seed 14,655 two members deposed each other for 12 s. Each granted a lease while its own claim was in flight, and so had
to wait one lease before its promotion. The other waited exactly as long before its next claim. A member that learns of
another's election now waits a lease and a quarter.

## A handover that was not needed

Under ThreadSanitizer on a saturated machine, a live restore made the primary much slower than its standbys. It handed
over, which interrupted the restore, and `AStandbyBacksUpWhileWritersLapItsLog` failed. The detector cannot tell a slow
machine from work that only the primary has. That test names roles, so it now sets a tolerance that turns the detector
off. The detector is unchanged: a primary without spare CPU time can hand over for no gain.

# Quorum commit on demand

## Why removal failed

On a saturated host the detector removed one healthy standby four times in 28 s, and the back-off then kept it out for
a minute ([promise-check.md](../testing/promise-check.md)). No threshold can fix that. Removal must happen within 0.2 s to protect
a storm, and in 0.2 s an unlucky process looks exactly like a slow machine. A wrong removal is expensive: health fails,
the standby refuses backups, and every commit depends on the one standby that is left, which is just as likely to be the
next unlucky one. The probations, relapse levels and exchanges of one standby for another all existed to limit that cost.

## Design

The comparison above had rejected commit on the faster standby for its permanent price, three members after a power
loss. But the price need not be permanent. The commit rule is now a field of the value in etcd. The primary sets it when one
standby is late, and clears it 10 s after the last evidence. A takeover reads from the same value which rule it must
assume. So a healthy group recovers as before, and a degraded one pays about what it paid with a member removed.

The prompt decision is now cheap when wrong, and names nobody: commits follow whichever standby is faster at each moment.
The decision that names a member affects only a warning, so it can take 2 s. Lateness alone never removes a standby.

One rule replaced the special cases for a joining and for a leaving replica: a commit satisfies the current value, the planned
one, and each one that was proposed and is not settled. It follows that a slow standby joins without delaying any commit.

| Check | Result |
|---|---|
| Spin, with the field, joins of a lagging standby, and an old image of any disk | Holds in 2,657,699 states, and fails without each of 14 safeguards |
| Group schedules in which a random member is slow | 6,000 seeds pass |

## What was wrong at first

- **A symmetric trigger.** The first version began quorum commit when any standby was late for 2.5% of the time. The
  jitter of the simulated disks kept it on permanently, which is the rejected design with an extra field. It now needs one
  standby to be late for 5% of the time plus three times the other's share.
- **A backup from the lagging standby** missed an acknowledged write. It now waits for the position in the primary's
  next heartbeat.
- **A member of an earlier version** relays the value in its heartbeats without the field. A candidate that adopted that
  copy would skip the comparison of logs. Such a copy now counts only if it lists its sender as in sync.

## The needless handover

Three things let a busy primary look slow. Its timer's delay included the wait for the coordinator's mutex, which is its
own load. Bulk writes excused it only above 16 MiB/s, which a sanitizer build on a saturated host does not reach. And it
compared its late timers with the standbys' by ratio, although a process with more runnable threads is late more often on
the same host. Now the delay is measured before the mutex, large entries excuse a primary at any rate, and a successor
must have late timers for under 5% of the time. The test runs with the default tolerance again.

## On separate machines

The promise check with seed 105 then passed on a host with a load average near 100, and the test passed six times under
ThreadSanitizer. [Another entry](../../measurements/machine-faults-in-0-3-0.md#a-member-slows-down) has the closes. A slow standby was harmless at once. A
slow primary was not, although it had handed over 2 s before the storm:

| Slow primary | Runs within 1.5 times | Median handoff p99 for each kind of fault, ms | Undisturbed |
|---|---|---|---|
| At first | 5 of 20 | 26 to 36 | 16 |
| With `5f381e8`, on other machines | 10 of 13 | 10 to 18 | 14 |

We suspected the successors' machines, but closes that began on them had 11 to 27 ms. Counting the server's operations found
it: the storm had 13,200 compounds instead of 8,400. An open recalled the whole of any *reclaimed* delegation, in case its
holder was still resending writes, so no desktop kept a range, and the mount needed a lookup more for each file. That lasted as long as the delegation,
after every restart too. Only the library of 0.2.0 resends that late. The earlier 17 of 24 may have had this cause too.

Three of four runs with a delayed primary still miss the factor, with handoff p99s of 17, 19 and 45 ms. So do four of 17 undisturbed
runs, against their own median. Seven more runs with a slow primary have no figures: in six the set-up ended after the start, and one audit timed out
([failover-stalls.md](failover-stalls.md)).

A standby that loses 10% of its packets still times out once in most runs, since the primary needs its lease. That
delays nobody, and it returns after 10 s without a timeout.

**Always on?** Alternating the two rules every 0.5 s on healthy groups, quorum commit cut a durable write's median and p99 by
16%, and the desktops' p99 by 13%. That is a gain which the first comparison had missed. We still prefer that a healthy group
restarts with two members after a power loss.
