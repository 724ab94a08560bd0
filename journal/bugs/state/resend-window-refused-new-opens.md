# The resend window refused the writes of new opens (9.19)

**Found by** an independent model tester of the fence, with Linux 6.12. A file was open for reading across a restart, and another client
rewrote it. For minutes, the kernel client's writes to it failed with `EIO`. The fix of 2.2 had caused this.

**Cause.** Any reclaim began the window, for all of that client's opens of the file.

**Fix.** The window applies only to an open that was reclaimed with write access.

**Test.** `wire/new_kernel_open_cannot_write_after_restart`.

**Cost.** None.

**No fix exists for the rest** (`--writable`). A new write through a reclaimed writable open looks like a resent one, so accepting it
would reopen 2.2. Linux shares one open among a user's descriptors.

**Later.** [The guard for the kernel client](../../design/state/kernel-client-guard.md) replaced this analysis and its fix.
