# A crash during a kernel client's downgrade lost a lock (2.8)

**Found by.** An independent model tester of the wire protocol and the kernel client.

**Symptom.** The server applied a downgrade, granted another shared lock and crashed before its reply arrived. Whichever
client reclaimed second lost its lock.

**Cause.** Linux reclaims the exclusive lock that it last knew of.

**Options.** Reading every such conflict as a downgrade needs no record, but a wrong reclaim would then silently weaken
an exclusive lock. It was not built.

**Fix.** Each lock owner's latest downgrade is stored before any later reply, and a reclaim of that range is granted as
shared. The owner's next exclusive lock erases it.

**Tests.** `DowngradeSurvivesTheLossOfItsReplyInEitherOrderOfReclaims`, `UpgradeAfterADowngradeIsReclaimedAsExclusive`.

**Cost.** All replies wait for one log sync at a kernel client's downgrade, and for one when its record is erased. Not
timed.

**Unexplained.** With Linux 6.12 the original script passed four of five runs after the fix. In the other, beside a
build and 15 other scripts, the guest's downgrade had not returned when the guest ended after about 3 minutes. No log of
the server or the guest was kept, so the cause is unknown (10.3).
