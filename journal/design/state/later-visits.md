# The messages after a handoff

**Problem.** A handoff with its update was 6.4 messages, but a later update 10.2, and the whole run cost 15 for each handoff.
The cost table gives only sums, so a temporary build logged the operations of every compound.

Unless stated otherwise, figures are from `close.toml --scale 0.2 --set files.data_kib=256`, one run each.

| Step | Whole run, for a handoff | Later update | Requests for each desktop operation | Local locking resumed, s |
|---|---|---|---|---|
| Before | 15.7 | 10.2 | 0.052 | 1.45 |
| Grants in other requests' compounds, and batched CLOSEs | 11.2 | 9.3 | 0.039 | 1.51 |
| A visit costs 1.25 uses instead of 2 | 11.0 | 8.8 | 0.035 | 1.39 |
| Batched offers and FILE_GETs | 7.7 | 8.8 | 0.036 | 1.39 |

| Requests in a run with 4,000 handoffs | Before | After |
|---|---|---|
| RANGE_GET in a compound of its own | 4,835 | 1,232 |
| The visitors' CLOSEs | 8,280 | 720 |
| CB_OFFER_FILE | 3,972 | 716 |
| FILE_GET | 3,972 | 668 |

The earlier estimate of two messages for the close was wrong. Most later updates open a file too, so there are two CLOSEs for each handoff.

## Getting a visited record back

| Option | Verdict |
|---|---|
| The server returns the record in a callback, or in its next recall | A callback is the two messages that we want to save. A recall of the same file comes every 3 s, later than the desktop's return. And authority would arrive outside a reply. |
| Add RANGE_GET to the file's next request | A file has 0.45 requests a second, and the desktop returns to a record about as often. By that estimate it saves a third. |
| **Add it to the next read or write of any file** | A desktop has six a second. It carries 83% of the grants after the storm, and needs no new operation. |

The grant follows the carrier's operations, so its failure cannot affect them. Carriers are limited to delegated bytes, because the
file answers no recall while its grant is pending, and a carrier must not wait for one itself. Only cached records are requested.

Two things can go wrong when requests share a compound. Its reply can be lost, and a READ's is not cached, although the grant has moved
locks out of the server. And a result has no length, so a member that skips one makes the next member read the wrong bytes. In both cases
the members are sent again by themselves, as possibly executed. The Spin model (5,027,793 states) loses exclusion without that repetition.
The simulator did not notice its absence in 6,000 schedules, because no random fault hit such a reply. It now resets the connection after
a fifth of them, and seed 5 detects it.

Batches are not cached either: a FILE_GET whose result exceeded the reply cache would be executed but reported as failed.

## The price of a visit

With a free return, a visit costs two messages and a use saves four. The price stays above one use, so that two equally busy
clients still tend to the server. In `two-desktops.toml --scale 0.3`, requests fell from 270,000 to 229,000 and recalls rose from 32,000
to 59,000, which is 4% fewer messages. With the old maximum of 12 uses, a busy visitor needed 11 recalls to end them, and a test requires fewer than 10. It is 9.75 now.

Keeping more delegated blocks more when a desktop stops: 69 requests instead of 52 in the close, and 97 instead of 94 in `close-late-pause.toml`.

## The end of the close

In `restart.toml` the desktops' p99 last exceeded 10 ms 7 s after the restart. That is the instant at which 460 processes close
all their files, each as fast as the server answers. The same full-size build, with `files.data_kib=256`, with and without batched CLOSEs:

| | Desktops' p99 in the first three intervals of 100 ms, in ms; 1.6 before | Within 10 ms from | Last reclaim |
|---|---|---|---|
| Each close waits | 7.6, 7.3, 3.0 and 8.9, 10.0, 3.3 | 1.4 and 1.3 s | 0.80 and 0.73 s |
| Batched | 7.1, 1.8, 1.6 and 7.1, 1.8, 1.4 | 1.3 and 1.3 s | 0.76 and 1.07 s |

So the spike is real, and has nothing to do with the restart.

Batching seemed to be enough, but three runs at b58010e each had 12 ms in the first interval, and so 7 s again. Their last reclaims
were at 0.63, 0.63 and 0.72 s; the 1.07 s above is unexplained. In a profile at scale 0.4, the server was far from busy in that interval. The clerks
filled the cores that they share with the desktops, because their closes no longer blocked. So every 16th close now waits for the server.
At scale 0.4, with the store in memory, that lowered the first interval from 8.9 to 6.0 ms in two pairs of runs, and raised the p99 of
the whole second from 1.1 to 2.7 ms. It costs 0.4 messages for each handoff.

A close returns early only if nobody can wait for it, and only from the third in a row, so that a program that uses one file at a time
behaves as before. Batches of 16 are 15 to 35 ms apart, because nothing else would pace them.

After a restart, a desktop's first use of each shared file was a server lock, since local locks did not count as a recent use.
Asking for ranges at once removed 15,000 of 54,000 lock requests at scale 0.4.

## What remains of a later update

**The target of 6 is missed.** At scale 0.4 it is 9.8, for about 8,300 updates:

| Part | Messages |
|---|---|
| Lock with the record, and write with the unlock | 4.0 |
| The recall, and the return of a locked range | 1.8 |
| The mount's separate OPEN and LOCKU, in 43% of the updates. Each system call needs its answer. | 1.6 |
| The kernel's GETATTR, when a job opens a file that another job has open | 0.4 |
| Six desktops that resume after a pause, and have no ranges for 10 s | 1.0 |
| Server locks on the few files that visitors use more than their desktop does | 0.4 |
| Returns to a record before a carrier came | 0.2 |
| Reads and the rest | 0.4 |

With batch jobs on the library and no stopped desktop, it is 6.7, and 6.4 at full size, with 7.8 context switches and 203 us of the server.
The full close has 9.7, 14.5 and 218 us. The two small scales differ mostly by the resumed desktops.

## A file with 10,000 locks

Its handoff took 6.4 and 6.9 ms at the median. The profile's first entry was the search of the lock index. The locks arrive in ascending order,
so trying the last position first gives 4.6 and 4.9 ms.
