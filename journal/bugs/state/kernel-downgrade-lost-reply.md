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

**A hang of the script.** With Linux 6.12 the original script hung in one of five runs on a busy host. The cause is in the
script: its proxy discards replies until the script has seen the new server start. If the guest reconnects sooner, its first
reply is discarded on a connection that stays open, and Linux does not resend on such a connection. With a pause of 5 s at
that point, the proxy discarded NFS4ERR_BADSESSION and the guest hung until its timeout, as in that run. With the same pause and
the proxy switched before the start, the script passed. Without a pause, the original hung in 2 of 12 further runs, each time after discarding that
reply, and the corrected order passed 12 of 12.
