# An unreadable log blocked a catch-up (7.16, fixed)

A reading of the code suspected SIGBUS after a read error in the log while a member catches up. That did not reproduce: the log is
read with `preadv2`, and the store's only mapping is passed to `mincore` and never read. With `EIO` injected into the primary's
reads of its log, the primary kept serving, but the member never caught up.

**Cause.** A read error ended the stream, and each new stream asked for the same entries.

**Fix.** The primary logs the error and sends a snapshot.

**Test.** `group/unreadable_log_blocks_catch_up`

**Cost.** One transient read error causes a snapshot of the changed blocks.
