# Any new lock on a kernel client ended its resend window (2.2)

**Found by** reading, during the first fix of 2.2. After a restart, another program's lock let a killed program's resent
write overwrite the next holder's data.

**Cause.** A lock can guard bytes of any file, so the first new lock ended the window.

**Fix.** The window continues for bytes that another client has locked exclusively, or has written under such a lock. Their
users lock the bytes themselves, so a write without a lock on them is not a guarded one.

**No fix exists for the rest.** If the next holder guarded its write with a lock elsewhere, or is on the same host, the server
sees a LOCK and then a WRITE with the open's stateid. A correct program sends exactly that: one that takes the guard lock, or a
child that writes under its parent's lock. WRITE has only a stateid, an offset, a stability and data, and the resend has a new
slot in a new session. Refusing both would fail such programs for minutes after every restart.

**Tests.** `wire/kernel_write_is_resent_after_another_lock`, whose `--guard-file` stays open.
`WriteOfALockThatWasNotReclaimedHarmsNoOtherClient` expected the overwrite of a locked record after an unrelated lock; it now
expects that only for a record that was written without a lock of its own.

**Cost.** In the window, an intended unlocked overwrite of such bytes fails with `EIO` after a new lock too.

**Later.** [The guard for the kernel client](../../design/state/kernel-client-guard.md) replaced this analysis and its fix.
