# No exact rule tells a restored memory image from a stall (65.6, 79.1)

**Problem.** A member that has not run for over 1 s takes over only with another voter as its witness. That threshold errs both ways: a shorter or invisible gap
[loses writes](../../bugs/replication/member-restored-with-its-memory-took-over.md) (65.6), and a real stall during the primary's death needs an operator (79.1).

## Why no rule is right in both

The voters are a and b; c is down. At time t, the machine of b stops.

| | Stall | Restoration |
|---|---|---|
| After t | The machine of a dies. | An image of b is taken. a and b acknowledge a write at once, and both machines die. |
| At t + d | b continues, and c starts. | The image continues, and c starts. |
| Right | b takes over. | b waits for a. |

The memory and disk of b, its clocks, c and etcd are equal in both runs, for every d, because a commit involves none but a and b. The writer may have exited. So every rule acts alike in both, and is
wrong in one. On a majority the same holds with c as a voter that is cut off at t. A rule can only choose which error it makes for which d, unless each commit leaves a trace at a third party.

## Options

| Option | Result |
|---|---|
| Never take over alone | Exact for 65.6. But 79.1 then needs no stall: a group that has dropped a standby does not survive its primary. |
| Always take over alone | Exact for 79.1. It is 0.5.0, in which `member_restored_with_memory_loses_writes` loses writes. |
| While some member is no voter, record each commit in etcd | Exact for both, unless etcd is restored too. Measured below, and not built. |
| The same, at most once in an interval | The writes of that interval after the image can be lost after a gap of any length. Commits still need etcd. |
| The exit notifier names the last commit | Exact, but only if the primary's machine survives. Its restarted process is then a witness already, unless its disk has failed. Not built. |
| The hypervisor's VM generation ID | Tells a restoration from a pause, where the hypervisor provides it. Its absence proves nothing, so the thresholds would stay. Not built. |

**The trace in etcd.** One client wrote a member's counter for 20 s, through the gateway of one local etcd, on three shared cores at a load near 50. It made 2,798 writes, with a p50 of 4.7 ms and a p99 of 43 ms.
An `fdatasync` on that disk took 0.37 ms. Each write added 132 bytes to etcd, which at that rate fills its default quota of 2 GB in about 32 hours without compaction. So while one member is down, each commit would take about ten times
as long, and an outage or the quota of etcd would stop a group that serves today. That fails correct programs in ordinary operation, to protect a procedure that the manual forbids.

**Choice.** The thresholds stay. They are short, so that they err toward waiting, which loses nothing. Exact evidence is used wherever it exists: a peer's
echo of a later heartbeat, a later counter in etcd, and a voter's later entries of the primary's epoch.

**Review.** A model tester who did not write this found the proof sound, with two corrections. The trace in etcd is not exact on a majority or in a pair, where no member is outside the voters:
nearly every commit would need it. And 65.6 alone does have a fix, the first option, so this is a choice between it and the promised failover.

**Cases.** `group/member_restored_with_memory_loses_writes --silent-primary` and `group/suspended_voter_does_not_take_over`.
