# A read returned a write that a failover then undid (29.1)

**Found by.** The check of a group's histories under faults.

**Symptom.** The primary was cut off from its standbys. One client began a write, and another read the new data without a lock.
After the failover the same read returned the old data.

**Cause.** A write changes the store's memory at once, and only its own reply waited for the log. A read waited in two special cases:
for a range holder, and for a file that another server's lock had guarded. It then waited for the file's last change, in any record.

**Options.**

| Option | Verdict |
|---|---|
| Every read waits for the file's last change | A clerk's handoff would wait for the desktop's write to another record. |
| The protocol core lists each file's recent writes | A second copy of the store's write buffer, and a file without holders has no state there. |
| **The store returns the position that each read depends on** | The buffered extents already have positions. |

**Fix.** That position is the highest of the buffered extents in the range and of the file's last change of size. A primary applies a frame
once its own disk has it, so an extent can leave the buffer before the group has committed it. A read from the block pool therefore also depends on
the last applied write, but on nothing after the file's last change. Both special cases are gone, so a desktop's cold read in the close no longer waits for a visitor's write.
SEEK waits for the file's last change, and LEASE_RECORD returns no data rather than wait.

**Unstable writes.** Only their writer reads them without a wait: it resends them, or is fenced. Otherwise a program that reads what it has just written would pay a sync each time.

**Not covered.** GETATTR shows the size and times of a write that is not yet durable. The times change with each write, so a wait would put the log back into the handoff.

**Tests.** `UncommittedReadTest`, `AReadDependsOnAWriteThatHasLeftTheBuffer`, `group/read_returns_uncommitted_write`.

**Review.** An independent model review accepted a client's own unstable writes as a limit. For GETATTR the reason is a cost, not a proof: it could wait only
for the last change of size, as a read does, or return the durable size and times. [That is done](attributes-of-uncommitted-change.md).
