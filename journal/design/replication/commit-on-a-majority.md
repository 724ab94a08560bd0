# Commit on a majority

## Problem

0.4.0 commits on every in-sync replica. In the full close, a paused standby gave the desktops a p99 of 270 ms instead of 7, and
every commit waited for the slowest of three disks. 0.3.0 had switched to a quorum when a standby was late
([slow-member.md](slow-member.md)). That was removed, because it called a lagging copy in sync, and because two of three
members could not serve after a power loss.

## Options

To survive `r` disks that return as older images, write and election quorums need `W + R > N + r`. With three members and one image:

| (W, R) | For | Against |
|---|---|---|
| (3, 2) | Any one disk is complete. | The slowest member sets the pace, and its removal needs etcd. Kept as `commit = "all"`. |
| (2, 3) on demand | A healthy group recovers as above. | The switch takes 0.1 s, which is the stall. Two rules run in every group. |
| (2, 3) always | No single member delays a commit. Chosen. | Two lost disks can lose the last writes. |

`R = 3` is needed only among restarted processes. One that has run since it caught up cannot be an older image, so two of those elect.

## Rules that took thought

- **An acknowledgement counts only under its sender's own promise.** A standby's stream ends some time after its core has left the epoch, so it can store a
  batch after it has reported its log to a candidate. The alternative was to synchronize the receiving thread with the vote.
- **A claim keeps the voters.** Under commit on all, any two voters are a complete set. Now only a primary changes the set, once a quorum of the new one has the log.
- **A claim is predicted first.** The primary needs only one standby's lease, so the other one must not depose it.
- **The primary's disk is one vote.** The core gives the store two positions, with and without that disk, and the store combines them with its own.
  Reporting each local sync to the core would have added a mutex to every commit.
- **The epoch record must be on a real quorum** before the first read, so the core does see that one local sync.
- **etcd's `in_sync` is empty under a majority,** and `voters` has the list. An administrator, a test or 0.4.0 that reads the old field finds no false claim,
  and 0.4.0 cannot take over from such a value. It relays the value without `voters`, so such copies are ignored.
- **A voter keeps its disk ID through a snapshot.** It already kept its store until the last chunk. The snapshot is a later state of the primary,
  so it has every committed entry that the voter has acknowledged. The new ID had only made a complete copy unable to take over.
- **Every member repeats a release.** The next epoch can overtake the release of the previous one, and a voter that missed it would hold up the election for a lease.
- **A primary that steps down names its last commit.** At first, a primary that got SIGTERM just after a voter had died handed over, restarted, and no longer counted, so
  the successor waited for the dead voter. A log that reaches that position is complete without any report, but only for the next epoch.
  So its member does not yield to a longer log of the exiting primary, or of a restarted member: that wasted the epoch, and nobody was elected.
- **No voter is removed while etcd is known to be unavailable.** The unsettled proposal would make commits need both remaining members for the whole outage.

## What the model found

`spec/failover.pml` now has logs of several entries, four epochs, both rules, restarts, and the primary's disk apart from its memory.
An unbounded search passed 15 million states with two changes of the key, so one budget bounds all events.

| Events | States | Result |
|---|---|---|
| 3 | 3,200,192 | Holds. 21 of the 24 safeguards have a counterexample. |
| 4 | about 50 million | Holds. The other three have one, among them a commit of an earlier epoch by counting copies. |

Two counterexamples were not planned, and both also apply to commit on all:

1. Without etcd, two restarted standbys confirmed an old state to each other, after one had rewound for a primary that never served. The old
   primary then counted a stale acknowledgement. Only members that are confirmed themselves now confirm a state.
2. A candidate released its epoch, restarted, and returned to the previous one, which nobody else had seen end. A release now needs another member that knows the epoch.

## What was wrong at first

- **Removing slow standbys, as before.** It would have kept one more case of two members after a power loss. But with random pauses of all members, the
  detector named a healthy standby in 4 of 60 seeds, and each removal takes away the slack just when the host is noisy. Only the standby timeout removes a voter now.
- **That test of random pauses passed by its seed.** It failed for 16 of 60 seeds under either rule, mostly because the simulated network retried a message
  to a paused member after up to 200 ms, several times. With prompt delivery and a majority it passes all 60.
- **The test for a starved standby passed in 4 s instead of 13.** The new fields had made heartbeats longer than the 1,400 bytes that it drops, so it tested
  a plain failover. Heartbeats now leave out default values, except `holds_lease`, whose default differs in 0.4.0.
- **A restarted standby beside a lost primary cannot elect.** With one standby that has run throughout, 0.4.0 could. The last writes may be on the primary and on
  the restarted member's previous disk, so this is the price of (2, 3). `admin group` names the member that is needed.
