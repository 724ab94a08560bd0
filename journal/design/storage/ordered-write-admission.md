# Writers past the store's capacity

## Problem

At 35,000 scattered updates a second, writers had waited for up to 40 s. Part of that is the backlog of an open loop whose
rate exceeds the capacity, which only [more capacity](scattered-updates.md) removes. But the waits were also uneven. In a model of
2 TB at that rate, single seconds completed 933 to 78,950 updates, and the longest wait was 17 s at a median of 5.3 s.

Three causes were in the code:

1. A new write was admitted whenever there was room, while refused ones were woken 16 at a time, and went to the end of the
   queue if they lost. On a server, a woken write retries on its event loop, so all of them were woken for the room of a few.
2. Each checkpoint admitted half a log at full speed, and then a quarter of the speed of writeback until the next.
3. Up to 32 MiB of writes could wait for their sync, and a recovery record waits for all that precedes it.

## Options

| Option | Result |
|---|---|
| Admit at once and delay the reply, as ZFS does | Not built. An unstable write has no reply to delay, and the hard limits of the log and of a full disk would still need a queue |
| Count the woken writers, and let any write use the room | Not built. At 70,000 a second, three new writes arrive while one is woken, so most turns would be stolen |
| A reservation for the file and range of a woken write | Kept. It needs no state in the request, and a cancelled write's reservation expires after about 0.1 s |
| A fixed window ahead of writeback | Not built. A checkpoint syncs everything that is dirty, so the window must be small, and a close needs a large one |
| A window that shrinks during an overload, and grows with the idle time of writeback | Kept |

A reservation for exactly one call was the first idea. A guarded write is stored in parts and repeats all of them after a
refusal, so it would have needed twice as many turns for each further part. A reservation therefore covers the request's range.

The writers are woken by their own thread. Their retries had run on the commit thread, ahead of the replies to other requests.

## Measurements

3,000 writers in a closed loop, 80 dense files on an aged pool, four cores of a busy machine, one run of 12 s each. The limit of
4 MiB on writes that are not durable came later, and is not in these figures.

| | Updates/s | p50 | p99 | Longest | Recovery record p50 | p99 |
|---|---|---|---|---|---|---|
| Before | 67,600 | 33 ms | 205 ms | 519 ms | 24 ms | 47 ms |
| Queue and window | 61,500 | 47 ms | 124 ms | 178 ms | 6.5 ms | 36 ms |

The queue costs about 3 us for each write that passes through it, the retry included, and nothing while it is empty. The window was not
measured by itself; `WriteLimitTest` shows that each step of writeback admits the same amount.
