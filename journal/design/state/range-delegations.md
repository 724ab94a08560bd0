# Range delegations

**Problem.** After a handoff the desktop sent LOCK, READ and LOCKU for every record: 3.0 requests for
each operation on a contended file, 900,000 a second at full size against a server that takes about
280,000. The handoff p99 looked good only because the server answered those desktops last.

A file gets about 15 desktop operations and 0.35 visits a second. So the desktop should keep all of the
file that the visitors are not using at that moment. A counting model, written before the code, compared
eight policies and favored "the whole file minus holes, with a credit" (72,000 requests a second instead
of 589,000). This entry has what changed between that sketch and the code, and why.

## Decisions that differ from the sketch

| Sketch | Built | Why |
|---|---|---|
| Ranges are requested with a LOCK, and pushed locks stay at the server | RANGE_GET is a compound of its own, and the grant takes the holder's locks out of the server | With the sketch, the record being locked is a hole of the grant that it asks for. A popular record would be a hole for ever. And a LOCK can park for 1 s with the grant in its reply, while recalls wait for that reply. |
| The holder's own LOCK returns the bytes that it covers; the client first pushes overlapping locks | The server recalls the holder's own ranges like anybody else's | One rule covers locks that span a hole, upgrades and late duplicates, and the client has no code for them. It costs one more round trip in those rare cases. |
| The server increments a seqid; recalls name their grant | The client numbers its attempts | A callback reply is never acknowledged, and a request of a lost session can still execute. With server numbers, such a RANGE_GET would move locks without the client's knowledge. |
| The server keeps the credit | The client does; the server reports a count of foreign accesses | Only the client sees its local locks. The server's hot path gains two increments. |
| Others' recent locks are holes for 2 s | Only held locks and waiters are | The model showed at most 12% between 0 and 30 s, and a hole is filled only when its holder needs it anyway. |
| A volatile list of written extents | The store lists changed blocks from its tree | It survives restarts, and needs no memory for each file. See client-cache-revalidation.md. |
| A late answer (50 ms) costs the ranges for a minute | 500 ms and 10 s | In a storm on a busy host many answers are 50 ms late. Each penalty triples that client's requests, which makes more answers late. |

Only one client has exclusive ranges of a file. Otherwise a desktop beside a scanning batch job
collects the single records that it has recalled, and each of its operations pays a useless RANGE_GET.

The invariant that made the rest simple: the server has exactly the client's locks minus its delegated
bytes. The client submits no lock operation on a file while a grant or a return of it is pending. Neither
parks, so that pause is one round trip.

## What the checks found

The Spin model (`spec/ranges.pml`) was written from a description of the protocol, in parallel with the code. It needed the
rule that a LOCK recalls the sender's own extents whatever their modes, which the code had and the description
did not.

The first run of the simulator failed 38 of 64,000 schedules:

- 30: a cached record survived a truncation. The invalidation of "from the size to the end" added an
  all-ones length to the offset.
- 6: a server lock leaked. A repeated recall arrived during the return that asked for the whole file,
  stayed queued, and then transferred the locks again under the new write delegation, where a local
  unlock never reaches the server. A file delegation now discards queued range recalls.
- 2: a reclaiming client was fenced at the end of grace, which was not a fault of the ranges.

## Wrong guesses

- The first close with ranges still sent 0.36 requests for each operation on contended files, although
  99.1% of their locks were local. They were reads: the store could then only say "the whole file may
  have changed", so each visit emptied the file's cache. Local locks without exact invalidation remove
  less than two thirds of the requests.
- A refused exclusive request first waited 500 ms before the next. Beside an idle viewer with shared
  ranges, that is 500 ms of server locks, although the viewer gives everything up after four recalls. The
  server now says 1 ms for causes that end soon, and a refusal costs the client credit, so it asks at most
  once in eight uses.

## Ranges in the handoff's compound

RANGE_GET can follow DELEGRETURN in one compound if the server first runs the requests that the return woke,
so that the visitor's lock is a hole. We expected one request less for each handoff. At a tenth of the size
(2,000 handoffs, one run each; the counts do not depend on the machine's load much) it saved 400: 232,353
messages against 232,751. The early grant always has the visitor's record as a hole, visitors and desktops like
the same records, and so most desktops ask again later. A grant at the desktop's next lock usually came after the
visitor's unlock. It stays because it moves those requests out of the storm's second, and the desktop's first
lock after a handoff no longer waits behind the storm.

## Result

With the store's list of changed blocks and the block cache, the same close sends 0.07 to 0.08 requests for each
desktop operation on contended files, of which 0.03 are its writes and cold reads. It was 3.0.
