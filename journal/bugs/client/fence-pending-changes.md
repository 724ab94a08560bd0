# Changes that landed after their lock was lost

**Found by.** Independent model testers of the library, the core, the cluster and the mount. The rename
after a known loss came from earlier work.

**Symptom.** A truncating open, a truncation, a rename or a removal waited out a partition and then
destroyed the next holder's data. A program that had lost its lock could also start one.

**Cause.** Each request registered itself with the fence when it was sent. The earlier steps of a call,
such as a lookup or an OPEN, survived the fence, and nothing fenced a call without an open file.

**Fix.** A call takes a `FenceStamp` where it enters the library, and sends no change once the stamp is
stale. The client also starts no change while a file with a lost lock is open. It may still open and
lock, so a program that reopens its files one at a time keeps working. The server applies the write
deadline to CREATE and LINK too.

The mount fences each process (`LostLockTable`): the locker, the sharers of its description, and their
descendants. It refuses their opens for writing, because it cannot attribute the stores of a mapping.
/proc does not identify a description, so sharing is inferred from the other opens of the file. A
detached process that has no descriptor of the locked file is not fenced.

**Tests.** `ChangeFenceTest`, `LostLockTest`, `MountLostLockTest`, and the fault cases 1.1 and 1.2.
`WriteDeadlineTest` fails without the deadline on CREATE and LINK, and `mount/lookup-pending-at-lock-loss`
without the marking of pending lookups.

**Cost.** A program must close its files with lost locks before it changes anything. On a mount, another
process's `mkdir`, `chmod` or exclusive creation that is pending at the loss fails with `EIO`, as a
rename already did.
