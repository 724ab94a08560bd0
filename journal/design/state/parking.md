# Parking a conflicting request, or answering NFS4ERR_DELAY

**Problem.** A request that meets a delegation can wait in the server or be told to retry. Waiting
occupies a session slot; retrying leaves the wait to the client's back-off.

Both are built: `--park-timeout-ms 0` answers at once. The close at 0.15 of full size, with
desktops at 20 locks/s and library clients only, in three alternating rounds on a busy machine:

| Park timeout | p50 handoff, ms | p99 handoff, ms | Messages |
|---|---|---|---|
| **1 s** | 1.8, 4.4, 1.0 | 12.0, 127, 7.2 | 113,500 |
| 30 ms, as knfsd | 2.5, 7.4, 1.1 | 7.7, 22.4, 11.9 | 114,500 |
| None | 17.8, 2.0, 2.5 | 31.6, 19.4, 14.6 | 117,700 |

We expected a much larger gap. The noise is larger than the difference between the first two rows,
and our library retries quickly enough to hide much of the third: it pays about 1.4 more messages for
each of the 3,000 handoffs.

The choice therefore rests on other clients. Linux sleeps 100 ms after its first NFS4ERR_DELAY and
doubles that up to 15 s, so without parking its best handoff is ten times the target, and with 30 ms
a holder that is briefly descheduled costs it 100 ms. One second also keeps a blocking lock's poll
rate low.

**Cost.** Parked requests hold slots. One mount serves 480 batch threads, and with 64 slots the
requests parked on paused desktops delayed all the others. Sessions now have up to 1,024 slots,
allocated on use, and the last sixteenth is never parked, so that a client can always return its own
delegations.
