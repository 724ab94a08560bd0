# Bounding the work of one request

Sizes had limits, but two loops were quadratic under a file's mutex and on an event loop.

## Freeing stateids

A holder's stateids were a sorted array, to save a cache miss. FREE_STATEID scanned and shifted it. A client frees its
owners oldest first, so the second handoff of a file with 80,000 lock owners took 9 s, and a client with a million
stateids stalled other files for seconds with one compound. They are a B-tree now, and CLOSE finds an open's stateids
through that open.

`core_benchmark`, CPU time, one run each on a loaded machine:

| | Array | B-tree |
|---|---|---|
| Replace the oldest of 10 owners | 3.7 us | 3.5 us |
| Of 80,000 | 526 us | 8.2 us |
| Of 900,000 | 14,900 us | 11.4 us |
| A lock pair on one of 39,000 files | 4.9 us | 4.8 us |

The saved cache miss was not measurable there. In a profile of lock pairs, finding a stateid rose from 2.4% to 3.6% of
the loops' time. Three successive handoffs of a file with 80,000 locks from Python took 0.28, 17.9 and 17.7 s with 0.2.0,
and 0.42, 0.59 and 0.62 s afterwards (a loaded machine; the handoff's protocol also changed in between).

The million stateids came from LOCK_TRANSFER without a delegation. Refusing that was rejected: a retry after a lost reply
is such a transfer, and LOCK creates the same stateids anyway. It has the ordinary limit now instead of four times that,
and at most 16,384 owners.

Two more scans went with it: a range grant tried every owner in every extent, and each read-only OPEN visited all opens
of the file to find a writer.

## Waking a parked request

Each return woke every parked request, which then visited all remaining delegations. One write to a file with 2,000
readers took 430 ms. A request now keeps the list of the delegations that it waits for. A return removes entries from the
list's end while they no longer conflict, and the request runs again when it is empty: twice in all instead of 101 times
for 100 readers, in either order of their returns. Waiting only for the last-recalled holder needs no list, but is
quadratic again if the returns arrive in reverse.
