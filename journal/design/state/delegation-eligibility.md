# Who gets a delegation

**Problem.** A Linux kernel client that holds a delegation and is cut off for more than a lease keeps granting
locks and serving cached data, after the server has given the file to others. That breaks exclusion, and no
server can prevent it: the client checks no deadline.

**Options.** Never revoke a kernel client's delegation (one laptop then blocks a ledger for ever); warn in the
manual, as version 0.1.0 did; or do not delegate to it.

**Chosen: delegate only to this project's library by default.** It is recognized by its implementation name,
which version 0.1.0 sends too. Other clients pay a round trip for each lock, and the mount is their way to
local locks. `--delegate-to-all-clients` restores the old behavior. A delegation from before an upgrade is
still restored at reclaim, because Linux would otherwise lose its local locks silently, and is recalled at once.

**Readers.** A write delegation used to be recalled by any open. One idle viewer took the owner from 1 message
to 300. The library writes through, so a read-only open and unlocked reads now recall nothing, and such an open
does not prevent a delegation until it has taken a lock. The exception is a reclaimed delegation, whose
holder may be resending writes that a reader has already seen.

**The lock limit.** A client could grant itself more locks than the server accepts in a handoff, and lost all of
them at the recall. The server now states its limit, and the library divides it into quotas for its files. The
fast path compares the table's size with the quota, so it shares no counter between threads.

**One table.** `DelegationTable::find_conflicts` is the only code that knows which request recalls what. Before,
47 lines in 10 files touched the delegation.
