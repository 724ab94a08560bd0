# A lock call that failed had changed its owner's locks (14.3, 4.9, 4.16)

**Cause.** A grant is followed by a revalidation, which can wait for another replica group or fail. Only a fatal signal ended that wait,
and then nothing undid the grant (14.3). A downgrade cannot be undone at all, because another reader may have its lock by then (4.9).

**Fix.** `LockAcquisition` owns a call from its request to its reply, and every failure takes one path that undoes its changes.
A shared request locks the bytes that are not yet exclusive, revalidates, and downgrades last.

| Option for the downgrade | Result |
|---|---|
| Get a descriptor for the refresh first | Rejected by reasoning. The revalidation can need any open file, and a signal can end it too. |
| Lock the new parts in turn, waiting for each | Rejected by reasoning. It holds one part during the wait for the next, which can deadlock where a local disk does not. |
| Wait only for the first part; on a conflict release all, and start with the conflicting part | Chosen. Another owner can see a part for one round trip. |

A signal counts from 100 ms into the revalidation. Otherwise a fast timer would restart a distant mount's call for ever.

**A close during the wait (4.16).** For an untraceable caller, the close of the waiter's descriptor and that of a duplicate send the same
FLUSH. Both now end the wait with `EBADF`, which is harmless in the second case. `EINTR` would not restart the call: `fuse_setlk`
turns it into `ERESTARTSYS`, which reaches the program if no signal is pending. A close that overtakes the lock's request still looks
like an earlier close of a duplicate.

**Tests.** `cluster/signal_ends_lock_in_revalidation`, `mount/failed-lock-stays-held-after-lazy-unmount --hidden --downgrade`,
`mount/close-during-lock-wait --duplicate --untraceable`, `LockTest.DowngradeWithNewBytesChangesNothingUntilItsGrant`.

**Cost.** Not timed. A downgrade that also covers new bytes takes one more request for each run of them.
