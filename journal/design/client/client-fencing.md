# What a revoked client may still do

**Problem.** The library treated each file alone. That was too weak and too strong at once. A lock on an index
in one volume can guard a data file in another, whose server knows nothing of the loss, so a stale write landed
there. And a laptop that held no lock at all lost every descriptor because somebody had opened one of its files.

**Rule.** A client that lost any lock or unstable write is fenced on all its files, in all volumes. One that lost
neither opens its files again by filehandle.

## "Lost no lock" is not "has no lock"

The first version looked at the lock table when the reclaim was refused. The simulator failed 23 of 6,000
schedules: a program held a lock past its deadline, another client took it, the program unlocked locally, and the
client carried on as if nothing had happened. So a release after the deadline must count, and the unlock fast path
read no clock.

| Option | Why not |
|---|---|
| Look at the table when the expiry timer fires | After a pause the program's thread can run before the timer. |
| Count any release since the last renewal | Fences a laptop that was used in the 5 s before its lid closed. |
| Read `CLOCK_BOOTTIME` in each unlock | 35 ns on this loaded machine, of a budget of 100 ns for lock and unlock. |
| Read it only when `CLOCK_REALTIME_COARSE` has changed (**chosen**) | 9 ns. The coarse monotonic clock stops in a suspension. |

## Writes that precede the news

Fencing when the loss is *known* is too late: the client learns of it only when the partition ends. Holding back
writes in the client while another group's lease is past its deadline closes most of that gap, but not a write
that was sent in time and then sat in the network. Refusing writes of a client whose lease at the *data* server has
expired does not close it either, since that lease can be 80 s younger.

So each request of a client with files in several groups carries SET_DEADLINE: the earliest deadline of its other
groups, on the receiving server's clock. The client has that clock from the previous result, less a tenth of the
interval since. A late write gets NFS4ERR_DELAY and is encoded again with the current deadline. That also replaced
the holding back, and no request type had to be classified. A group that is past its deadline but has no lock
imposes none, so an outage of one group stalls only clients that hold locks there.

An administrator's revocation releases locks before the deadline, when the client acknowledges it with
RECLAIM_COMPLETE. That request therefore waits until the fenced files with calls in flight are closed on the other servers.

## Opening again

While any file is being opened again, the session sends only urgent requests. A gate for each file would have needed
a check in every kind of request. The cost is that a client which wakes to find a stopped holder on one of its files
waits for that recall on all of them.

The new lease starts before those opens. A file whose permissions had changed was therefore reported lost under a
valid deadline (58 of 5,600 schedules). Its deadline now stays in the past until it is open.
