# A client that had lost nothing was fenced

**Found by.** Independent model testers of the core and the library.

**Symptom.** A pause during `open_and_lock` fenced the client. A read-only `File` was lost after a
revocation.

**Cause.** A grant that arrived past the deadline entered the lock table. The second open asked for the
access of closed `File`s.

**Fix.** The open starts over after a late grant, and a reopen asks only for the access in use.

The first version also dropped the access that a closed `File`'s pending write needed. The simulator found
that (`NFS4ERR_OPENMODE`).

One case is open: a file that is opened in one group just before another reports a loss is fenced too.
Exempting files that were first opened past the deadline was not enough, because all `File`s of one file
share their state.

**Tests.** The fault cases 1.14.

**Cost.** None.

**A second look at the open case.** Two designs were examined, and neither was built. An open could wait, as locks and writes
do, while the client's locks in another group are past their deadline. That is exact, but the client cannot tell a group that
is about to report a loss from one that is down, so each long outage would stop reads in the healthy groups. Or the loss
could be kept for each `File`, which spares the late one only if no request on its shared state is pending.
