# A member that was restored with its memory took over (65.6)

Found by the model tester "leads". The image of the only in-sync standby took over with a stale member, and the writes of its later life
were lost.

**Cause.** Such a process cannot tell the restoration from a pause, so it trusted its disk. No reachable member had seen its later life.

**Fix.** Each member has a `ProcessCounter` in etcd, with its disk, its process and a count. It writes that at its start, and every 2 s
while its log advances and some member is no voter. It reads it every 2 s, and before each compare-and-swap. A later count ends the process.
A later process of the same disk makes it count as restarted.

**What remains.** A later life of under 2 s, or one without etcd, leaves no trace. Under a majority, another voter can claim the epoch for
the image before the image has read its counter. **Rejected.** A second in-sync log for every takeover: a group that has dropped a slow
standby would not survive its primary. An etcd lease: its expiry would also disqualify a standby that was only cut off.

**Cost.** One more etcd read before each change of the group's value. While a member is absent, each voter adds a revision to etcd every 2
s.

**Test.** `group/member_restored_with_memory_loses_writes`, `ProcessCounterTest`, `AMemberWhoseDiskHadALaterProcessDoesNotTakeOverAlone`.
