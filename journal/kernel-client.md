# What the Linux client does with a write delegation

The server's rules for the Linux client came from reading its source. These are the ones that were
then run, with Debian's 6.1.197 and 6.12.124 kernels in QEMU. `tests/kernel` keeps each run.

| Expectation | Result |
|---|---|
| Under a delegation, `fcntl` sends no LOCK or LOCKU. | Confirmed: 0 calls for 110 locks. A recall sends one LOCK for each held lock. |
| After a restart, Linux reclaims the delegation and none of the locks under it, so the delegation must always be restored. | Confirmed. A server that restored only the open lost all 10 locks, with no error on the client. The first version of the test restarted twice and missed that, because the second recovery reclaims the locks. |
| A restart between two transferred locks loses none. | Confirmed after 0, 1 and 5 of 10 locks. |
| If the DELEGRETURN reply is lost in a crash, Linux reclaims a delegation that conflicts with its successor's locks. | Confirmed. Both reclaims are admitted, and both clients keep their locks. |
| After revocation, writes by a lock's owner fail with `EIO`, including dirty pages. | Confirmed for delegated and server locks. |
| CB_NOTIFY_LOCK ends the 30 s poll of `F_SETLKW`. | Confirmed. |
| A referral's port is ignored in favor of 2049. | Confirmed. The universal address form is parsed, but only its host is used. |
| A dirty page can overwrite a neighboring record after a recall. | Confirmed, and it lost an update. Fixed below. |
| Not expected: a restart during DELEGRETURN. | Blocked the file permanently. Fixed below. |

The first run of cthon04, locktest and fsx found nothing. Both faults needed a second client or a
crash at one exact point, which those suites do not have.

## A dirty page overwrote a neighbor's record

A holds a delegation, locks bytes 0-3 and writes `AAAA`. B opens the file, locks bytes 4-7, writes
`BBBB` and unlocks. A unlocks. The file then held `AAAA....`. Linux knfsd 6.12 gave the same result.

The capture shows why. Under a delegation Linux marks the whole page dirty. It answers the recall
with LOCK and DELEGRETURN and no WRITE. At the unlock it writes all 8 bytes, with its old copy of
B's. Records of 4,096 aligned bytes are not affected; any other layout is.

| Option | Why not |
|---|---|
| Mount with `noalignwrite` | Needs 6.12, and a default mount still loses data. |
| Make the client flush on recall | No callback or attribute does that. |
| Delay B's write until A has flushed | The server cannot tell whether A is dirty, and writeback can take 30 s. |
| Round A's transferred locks out to whole pages | `F_SETLK` would fail with no real conflict. |
| Ignore the bytes of a WRITE outside its owner's locks | A program that locks a header and appends a record does that on purpose. |

Chosen: `StalePageGuard`. When a caching client returns a delegation with an exclusive lock that ends
inside a page, the server remembers what other clients then write to the rest of that page, and puts
those bytes back into the former holder's next page-aligned WRITE of it. Linux flushes before every
LOCK and LOCKU, so the guard ends at the first of those. Until then the holder has not synchronized
with the other writer, so ordering its unlocked bytes first is a valid outcome even if it did write
them on purpose.

The guard is in memory and assumes 4 KiB pages. A server restart between the neighbor's write and the
flush, or a client with larger pages, can still lose the update.

## A restart during DELEGRETURN blocked the file

With all 10 locks transferred and DELEGRETURN in flight, the server was killed. Linux then:

1. reclaimed the delegation, and stored the new stateid in a structure still marked as returning;
2. reclaimed the 10 locks, because it does not use a delegation that is being returned;
3. sent the interrupted DELEGRETURN again, with the old stateid, and took NFS4ERR_BAD_STATEID as final;
4. answered every CB_RECALL of the new stateid with NFS4ERR_BAD_STATEID, while renewing its lease.

A recall error is never a return, so the waiter waited until the recall was overdue, and the file
stayed delegated for good.

Reissuing the old stateid would need it on stable storage for every delegation. Treating the recall
error as a return is unsafe, because Linux gives the same error while it is still transferring locks.
Chosen: after RECLAIM_COMPLETE, a caching client's DELEGRETURN with an unknown stateid of the same
file returns a reclaimed delegation. It would be wrong only if the client were using a newer
delegation while the return of an older one was unanswered, and Linux hands such a delegation back
unused (`nfs_inode_set_delegation`).
