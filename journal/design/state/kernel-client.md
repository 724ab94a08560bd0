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

### The first guard was incomplete

The first `StalePageGuard` (commit `7404ba6`) kept in memory what others wrote to each 4 KiB page in which a
transferred lock ended, and put those bytes into the former holder's next WRITE of the page.

| Case | Why the update was still lost |
|---|---|
| A restart before or after the neighbor's write | The guard was gone. Both orders gave `AAAA....` with Linux 6.1. |
| 16 KiB or 64 KiB pages | Even aligned 4 KiB records share a page. |
| The page is sent twice | The first WRITE ended the guard, but an unstable write is repeated after a restart. |
| A lock stands for a record at another offset, as in xBase programs | The record's page has no lock boundary. |
| Two processes on the holder | The first LOCK of any owner ended the guard, although its flush may have preceded the other's write. |
| The neighbor truncates the file | The flush extended it again. |

Only the first row was reproduced with a kernel. The others come from reading the client, and have
protocol tests.

| Option | Why not |
|---|---|
| Rebuild the guard at reclaim, and keep the file's bytes outside the locks | No state, but it drops deliberate unlocked writes, and the neighbor can write before the holder has reclaimed. |
| Ask with CB_GETATTR whether the holder is dirty | Linux does report that, but it can dirty a page between its answer and the recall. |
| Store the ranges that others wrote, and skip them | Widened to 64 KiB pages, it would drop a deliberate write of the same record. |
| Store their bytes, or the previous bytes | 4 KiB of log for each record, and the bytes are in the file already. |

### The guard now

A stale page differs from a deliberate write in one way: it contains what the extent held *before* the
neighbor wrote it. The server stores that as a 64-bit hash for each overwritten extent of at most
4 KiB, in a 48-byte recovery record that precedes the neighbor's write in the log. It costs that write
no additional sync. The former holder's WRITE skips an extent if all of these hold:

- its bytes have the stored hash;
- for some page size, the WRITE covers the extent's whole page, and that page has other bytes to store;
- the writing lock owner has sent no LOCK or LOCKU since the return (Linux flushes before both);
- the holder has not read or truncated the extent since (Linux flushes before both);
- the writing lock owner does not hold the whole extent exclusively.

What remains ambiguous is a program that, with no lock request and no read, deliberately rewrites a
whole page with bytes that another client has just replaced. No server can tell that from the stale page.
After a restart, the same holds for an owner whose only lock request preceded the restart and whose lock does
not cover those bytes, because the flushed owners are not stored.

A review found three ways in which the first version of these rules dropped deliberate bytes, and one in
which it lost a neighbor's. Each has a protocol test.

| Case | Fix |
|---|---|
| The holder truncates the file and writes the previous contents, as `cp` from a backup does. The skipped extents became holes. | Its truncation erases the extents past the new size. |
| A holder whose lock was not reclaimed gets a second delegation. Its locks are then local and its writes name no owner, so the guard applied to all of them and never ended. | No delegation while a guard exists. |
| After a restart, an owner that had locked the neighbor's record counted as unflushed. | The last rule above. |
| The neighbor truncates with OPEN instead of SETATTR, and then writes. The extent had the hash of zeros. | Both are guarded. |

The guard starts only when a client that caches writes returns a delegation while it holds locks, so
handoffs between the library and the mount never create one. That DELEGRETURN waits for one sync: after
its reply the client reclaims no delegation, so nothing else would show that it needs a guard. The
records use the store's client records with their own version number, so the storage format is unchanged,
and the first release erases them as it does any record without files.

A holder that keeps one lock and never locks again keeps its guard, so the extents need a bound. Past
262,144 in the server, only 64 KiB pages that contain one of the holder's locks get more. Delaying the
writer instead would stop a bulk job behind an idle desktop.

### Past the limit it failed open

A record that a distant lock stands for was then overwritten silently.

| Option | Why not |
|---|---|
| Keep the ranges without hashes, and skip them | Drops a deliberate write silently, and scattered ranges do not merge. |
| Keep the previous contents in a hidden file | No limit in memory, but it doubles the neighbor's writes, for a mode that is off by default. |

The guard now keeps one durable range that covers every write it did not track. A WRITE of the former
holder that could be a stale page in that range fails with NFS4ERR_IO. The holder's own change is lost with
an error, which Linux reports at `fsync`, and the neighbor's record stays; a 6.1 kernel confirmed that with
262,144 real writes. Each guard may also have 64 extents whatever the others use, so one bulk job does not
cause errors in other files.

Ending a full guard erased its records under the file's mutex, for 120 ms. Now its first record is erased
at once, and 1,024 others at each tick. A restart ignores extents whose first record is gone.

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
