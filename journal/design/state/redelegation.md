# When to delegate a file again

**Problem.** After a visitor leaves, the desktop should lock locally again within 5 s. But each
delegation that is granted too early costs the next visitor a recall, and a recall is the one step
that can wait a whole lease, if the desktop happens to be paused.

`redelegation_benchmark` runs a desktop at 200 locks/s and a visitor at random times, for 60 s on
real processes (one run; the counts depend little on the machine). Each cell is the number of recalls
and the share of the desktop's locks that were local.

| Mean time between visits (visits) | No hold-off | Fixed 1 s | **Adaptive, 1 to 3 s** | Fixed 30 s, as knfsd |
|---|---|---|---|---|
| 0.05 s (1,167) | 102, 11% | 1, 1% | 1, 1% | 1, 1% |
| 0.5 s (120) | 61, 51% | 9, 11% | 3, 8% | 1, 5% |
| 2 s (19) | 18, 87% | 13, 71% | 7, 61% | 1, 21% |
| 10 s (2) | 2, 99% | 2, 98% | 2, 98% | 1, 98% |

We expected no hold-off to recall on every visit. It does not at the highest rate, because the
library's own rate of WANT_DELEGATION limits it; but at 0.5 s half of all visits need a recall.

**Chosen: adaptive.** Against a fixed second it halves the recalls of a file that is shared every few
seconds, for ten points of local locking. 30 s misses the 5 s target. The maximum is 3 s so that the
library's next request, up to a second later, still falls inside the target. Both bounds are settings.

**Starvation.** Linux waits up to 15 s after NFS4ERR_DELAY. With any of these hold-offs the desktop
would have its delegation back before the retry, every time. A client that was told to retry therefore
reserves the file for 20 s, or until it returns.
