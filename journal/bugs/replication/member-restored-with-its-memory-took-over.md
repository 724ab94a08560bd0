# A member that was restored with its memory took over (65.6)

Found by the model tester "leads". The image of the only in-sync standby took over with a stale member, and the writes of its later life
were lost.

**Cause.** Such a process cannot tell the restoration from a pause, so it trusted its disk. No reachable member had seen its later life.

**Fix.** Each member has a `ProcessCounter` in etcd, with its disk, its process and a count. It writes that at its start, and every 2 s
while its log advances and some member is no voter. It reads it every 2 s, and before each compare-and-swap. A later count ends the process.
A later process of the same disk makes it count as restarted.

**Second fix.** A later life of under 2 s, or one without etcd, left no trace there. No trace is possible without a third write for each commit. But
the image can notice that it did not run, which a standby that was only cut off does not. After a gap of over the stall timeout, a member neither takes over
nor changes the voters until it has caught up with a primary or compared logs with another voter. The case had only a standby, but the image of a primary
could replace its dead standby with a stale member, with the same loss.

The case's image is a stopped process, whose clock shows the gap. A hypervisor can restore the guest's clocks too, so that alone would have fixed only the script. Each etcd
client therefore compares the `Date` of each endpoint's responses with its own clock, and a jump counts as a suspension and cancels the pending compare-and-swap. That
part is tested with a mock of etcd and in the simulator, not on a virtual machine.

Counting a suspended member as restarted would have been one line. But two standbys that stall together could then not replace a dead primary.

At first every gap of over 1 s counted. With 20 groups on three cores, a primary stalled for 1,045 ms some seconds after its only standby had been stopped, and then
refused to admit the third member. A gap that begins while the other voters are silent now counts only from 10 s: a later life would first need one of them back.

**Third fix.** Two cases lost writes although a clock showed the gap. Both failed first in the simulated group.

- On a majority, the image formed a quorum with a voter that had been cut off during its later life. Voters that were already silent when the gap began now do not count for it, nor it for them,
  until it has compared logs with another voter. Nor does a suspended primary that hands over name its last commit. Counting every suspended voter as restarted would be exact, but one stall and one crash would then stop three voters.
- The image of a primary got its lease from standbys that had restarted, and so had forgotten its later heartbeats. A model found this by reading. A voter with entries of the primary's
  own epoch beyond its log now proves the rollback, without any clock.

**What remains.** A gap that is too short to count, or that no clock shows. On a majority, also a voter that is cut off within about 0.2 s of the image, or any cut-off voter if only etcd's clock shows the gap.
[No exact rule](../../design/replication/restored-memory-or-stall.md) removes these and keeps the takeover by one voter. **Rejected.** A second in-sync log for every takeover: a group that has dropped a slow
standby would not survive its primary. An etcd lease: its expiry would also disqualify a standby that was only cut off.

**Cost.** One more etcd read before each change of the group's value. While a member is absent, each voter adds a revision to etcd every 2
s. If the only other voter dies while a member is suspended, the group waits for that voter or its empty replacement.

**Test.** `group/member_restored_with_memory_loses_writes`, also with `--short-life` and `--cut-off-voter`; `--silent-primary` shows what remains.
`AMemoryImageDoesNotServeWithAVoterThatWasCutOff`, `AMemoryImageOfThePrimaryDoesNotServeWithRestartedStandbys`, `AMemoryImageOfOneOfTwoVotersWaitsForTheOther`, `ReportsOnceThatAnEndpointsClockHasJumped`, `ProcessCounterTest`, `AMemberWhoseDiskHadALaterProcessDoesNotTakeOverAlone`.
