# LOCK and LOCKT returned statuses that the standard does not allow (14.8)

**Found by** comparing the replies with RFC 8881 section 15.2. LOCK gave NFS4ERR_NOSPC at a limit. Both gave NFS4ERR_IO for an
overdue recall, and LOCKT gave NFS4ERR_EXPIRED if its client was revoked while it was parked.

**Options.** NFS4ERR_DELAY makes Linux retry for ever, which breaks the bound on a wait. NFS4ERR_DENIED is a wrong answer.
NFS4ERR_SERVERFAULT is not allowed for LOCKT, and Linux maps it to `EREMOTEIO`, where the manual promises `EIO`. Changing the
status for every client would make the library of 0.4.0 give up its locks after a refused downgrade: it retries only
NFS4ERR_NOSPC and NFS4ERR_IO.

**Fix.** A client without the extensions gets NFS4ERR_LOCK_RANGE, which `nfs4_map_errors` turns into `EIO`, and
NFS4ERR_DEADSESSION for the revoked LOCKT. A client with them keeps the specific status.

**Tests.** `LimitRefusesNewLocksButNotAHandoff`, `WaitBoundTest`.

**Cost.** At the limit on locks, a kernel client's program gets `EIO` instead of `ENOSPC`.
