# What authorizes a reclaim

**Problem.** CLAIM_PREVIOUS checked the file's current mode. A `chmod 444` between an open and a restart
therefore refused the reclaim, and another client got the lock. With no change at all, a mount whose one
open served a write-only and a read-only user (mode 0624) was refused too, because no single user has both
permissions. Nothing was logged.

| Option | Why not |
|---|---|
| Drop the check: the record names the file, so anything may be reclaimed | A client that may only read could reclaim a write open and an exclusive lock at every restart. |
| Check the record, and fall back to the mode | Built first. No honest client needs the fallback, since the record precedes the reply, and it bypassed a read-only client rule. |
| Record each user | The client chooses the user that reclaims, and one open serves many. |
| A new table in the store | A format change, for two bits. |

**Chosen.** The entry for a (client, file) pair holds the access that was granted, in bits 48 and 49 of the
file ID. The bits name the access that is *missing*, so an entry of version 0.1.0 reads as "both" and
needs no migration. A read-write open writes what it wrote before. Widening an open adds the wider entry and
then removes the narrower one; a crash between the two leaves both, and the load removes one. A write
delegation records both kinds of access, because its holder opens locally.

**The same fault without a restart.** READ and WRITE trusted an open stateid only for the user who had
created it. A mount shares one open among its users, so after a `chmod` the second user got `EACCES` on a
descriptor that was open. The simulator found this at seed 13 once it had several users. The stateid now
carries its access for the whole client. That gives the client nothing new: it could state the first user's ID.

## A client that returns and then stalls

It was fenced after two grace periods, and revoked one lease later. Fencing at the end of the first period is
the obvious fix, but takes the locks of a client that arrives in the last second and is reclaiming at full
speed.

The second version fenced at the end of the period unless the client had reclaimed something within the last
tenth of it. The simulator broke promise 2 with that at two seeds in 35,000: a client that was cut off, or
waited for a stalled disk, in the middle of its reclaim lost its locks without a lease of silence. A pause shows
nothing. The server now needs evidence that the client is in contact and not reclaiming: a lone SEQUENCE, or
more than eight other requests, since its last reclaim. A silent client simply has its lease, and any client is
fenced after two periods. A stalled client costs its files two leases instead of three.

Letting the file go without revoking the client was rejected before (see per-file-grace.md), and that still
holds: the client believes that it has the locks.
