# A backup held a write that the group discarded (67.5)

Found by the model tester "record". A cut-off primary made a backup before its lease ended. The tester "election" suspected the same of a
standby.

**Cause.** A backup waited until the log had every acknowledged entry, but not until every entry of its view was committed.

**Fix.** After it has opened the view, it waits until the member knows that position to be committed: a primary from its acknowledgements, a
standby from the stream. It fails after 3 s.

**Cost.** A backup on a standby starts up to one keepalive later.

**Test.** `group/backup_holds_uncommitted_write`, also with `--standby`.
