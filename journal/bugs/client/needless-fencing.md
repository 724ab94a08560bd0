# A client that had lost nothing was fenced

**Found by.** Independent model testers of the core and the library.

**Symptom.** A pause during `open_and_lock` fenced the client. A read-only `File` was lost after a
revocation.

**Cause.** A grant that arrived past the deadline entered the lock table. The second open asked for the
access of closed `File`s.

**Fix.** The open starts over after a late grant, and a reopen asks only for the access in use.

The first version also dropped the access that a closed `File`'s pending write needed. The simulator found
that (`NFS4ERR_OPENMODE`).

One case remained: a file that is opened in one group just before another reports a loss is fenced too.
Exempting files that were first opened past the deadline was not enough, because all `File`s of one file
share their state.

**Tests.** The fault cases 1.14.

**Cost.** None.

**A second look at that case.** Two designs were examined, and neither was built. An open could wait, as locks and writes
do, while the client's locks in another group are past their deadline. That is exact, but the client cannot tell a group that
is about to report a loss from one that is down, so each long outage would stop reads in the healthy groups. Or the loss
could be kept for each `File`, which spares the late one only if no request on its shared state is pending.

**The fence is defined by the report.** Sparing that file would also be unsafe. Until the report, the program believes that it holds its
lock, and what it reads from the new file relies on that, like its reads of any older one. The client cannot learn of the loss sooner
without waiting for every group at each open. So the guarantee now says what the fence covers: exactly the files that are open when the
client learns of the loss.

Both directions are checked. `library/fence_covers_files_open_at_report` opens files without a pause across the report, and compares each
with `is_lost` of the lock's file before and after its open. The promise checker had excused `EIO` on a file that was opened within 0.1 s
of a resumption and before *any* later error. It now requires an open before the *first* error, and has no time constant. It also
reports any call that succeeds after that report on a file from before the fault, which it used to check only under the revoked lock itself.
`--test-checker` has a corrupted history for each rule.

**A bounded wait at the open.** An independent review found that definition safe, but a narrowing left to try, and it holds. A lock cannot
expire before its deadline. So an open that starts before the deadline overlaps the loss, and only a later one can follow it. Such an open is
now sent only when the other group has confirmed or revoked the locks, which after a pause takes a few round trips. It then behaves as in
the lock's own group: an open for reading gives a usable file, and one for writing reports the loss, like any change that was pending.

The first look had rejected a wait because an outage would stop all opens. All opens that meet one deadline now share one timeout of 2 s, so an outage
of any length delays them once, 81 s after its start. A timeout for each open was rejected: every open of a long outage would take 2 s.

**What remains has no fix.** The client cannot tell a group that is down from one that has revoked it behind a partition, and an administrator can revoke it
at any time. An open must then either wait for every group, or return a file that the program reads while it relies on the lock. That
is a [limit of a cluster](../../../docs/cluster.md#limits).

**Tests.** `TwoVolumeScenario` has the wait and its bound, each with a mutation.
