# A grant left a writable file stale for other processes (62.5, remainder)

**Found by:** The model that made [the first fix](other-process-mapping-stale-after-grant.md), from reading. Both halves then showed on the real programs.

## A blocked write-back

**Cause:** After 1 s of a blocked write-back, a grant no longer waited for the drop of that file's pages. A worker read `old` under its coordinator's lock, where `new` had been written.

**Fix:** The exception is deleted. It saved little: while a write-back is blocked, each unlock of an exclusive lock on that mount fails after 5 s already.

**Rejected, from reading:** Answering the write-back early, so that its page can be dropped. A later store or `pwrite` of those bytes could then overtake the blocked request.

**Cost:** With `shared_mappings`, all locks of the mount wait for such a write-back, if another client has changed its file or the mount has lost that group's connection.
A lock in another group is given back after 2 s meanwhile.

## A group that is down

**Cause:** The size past every offset was given only to files without a writable descriptor, because an append would keep it as its file position.

**Fix:** Each file that is open for reading gets it. An append at that offset writes nothing, and fails with `EINTR` once the kernel has the real size.
Ordinary programs do not meet that: if the file also has a descriptor that was opened or has written with `O_APPEND`, the grant waits for the group instead.
Before, an `RWF_APPEND` in that state left the position at 12 in a file of 18 bytes.

**Rejected, from reading:** Holding the inode's lock for the whole outage would keep appends out, but no signal would end their wait. Waiting for every writable file would stall each lock in any group's outage.

**Cost:** While a group is down, one shared file there that is open both for reading and for appending delays all locks of the mount.

**Tests:** `mount/mapping_is_stale_beside_blocked_write_back`, and `cluster/size_is_stale_under_another_process_lock` with `--writable`, `--append` and `--late-append`. Each failed before.
