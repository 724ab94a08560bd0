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

**What remains.** A gap that is too short to count, or that no clock shows because etcd was restored with the member. Under a majority, a voter that was cut off during the later
life is accepted as the witness. **Rejected.** A second in-sync log for every takeover: a group that has dropped a slow
standby would not survive its primary. An etcd lease: its expiry would also disqualify a standby that was only cut off.

**Cost.** One more etcd read before each change of the group's value. While a member is absent, each voter adds a revision to etcd every 2
s. If the only other voter dies while a member is suspended, the group waits for that voter or its empty replacement.

**Test.** `group/member_restored_with_memory_loses_writes`, also with `--short-life`, `AMemoryImageOfOneOfTwoVotersWaitsForTheOther`, `ReportsOnceThatAnEndpointsClockHasJumped`, `ProcessCounterTest`, `AMemberWhoseDiskHadALaterProcessDoesNotTakeOverAlone`.
