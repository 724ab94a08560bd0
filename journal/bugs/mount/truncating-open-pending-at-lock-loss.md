# An open with O_TRUNC truncated after its lock had passed on (16.2)

**Problem.** The mount does not negotiate `FUSE_CAP_ATOMIC_O_TRUNC`, so the kernel sends an OPEN without that flag, and then a
SETATTR. If the OPEN was pending at the loss of a lock, and the fence ended before its reply, the SETATTR was admitted as a new
change and erased the next holder's data. Only a stale read-write open was refused. `O_WRONLY` got through at `admin revoke --pid`,
and `O_RDONLY | O_TRUNC` also at the revocation of the whole mount.

**Fix.** An OPEN is checked where it is answered, which covers a prepared open and a reply that waits for a size refresh. A stale
open for writing fails with `EIO`. A stale read-only one follows the rule of lookups: it succeeds only if `/proc` shows a read-only
system call. The description is closed before the error is sent, because the kernel can forget the inode afterwards.

**Rejected.** Revoking the new description instead: the kernel's SETATTR for `O_TRUNC` names no file handle. Negotiating the
atomic flag: the kernel then positions appends at a wrong size (3.10).

**Cost.** A read-only OPEN is now entered in the table of pending requests. That was not measured.

**Tests.** `mount/truncating-open-pending-at-process-revocation`, `mount/truncating-open-pending-at-lock-loss`
