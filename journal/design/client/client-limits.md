# What one client can make the server hold

The first limits counted what a request creates by name: client IDs, sessions, stateids and locks.
Four paths avoided them. Figures are single runs against `NfsServer` with an in-memory disk, on a
loaded 32-core machine.

| Path | Before | Change | After |
|---|---|---|---|
| LOCKU inside a locked range adds a lock | No limit | NFS4ERR_LOCK_RANGE at four times the lock limit | Bounded |
| A denied blocking LOCK leaves a waiter for 35 s | 4,096 on each of any number of files | 65,536 for each client | Bounded |
| EXCHANGE_ID replaces an unconfirmed client, whose timer stays for a lease | 103 MB for 200,000 requests | The queue discards the timers of destroyed objects each time it doubles | 2 MB |
| CLOSE erased each lock stateid from a sorted array | 2.3 s for 40,000 of 80,000, under the file's mutex | One pass over the array | 0.05 s |

An unlock has the higher limit because a client at the ordinary limit must still be able to release
records. The timer held only a `weak_ptr`, but that keeps the whole `make_shared` allocation.

The sorted arrays stayed, because they keep the common case of one open and one lock owner inside
the holder. Closing one open is still linear in the client's stateids on that file.

The limits apply to each client ID. A host that is allowed to connect can create many, so they
contain a faulty client and not a hostile one.
