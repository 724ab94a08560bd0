# An interval timer starved a free lock and a downgrade (62.18, 62.19)

**Found by:** A model tester. With a timer of 10 or 25 ms under `SA_RESTART`, the calls never returned.

**Cause:** Each signal cancelled the request, and the restart began a new round trip, or a new 50 ms of waiting for a delegation. Only the revalidation had a minimum age.

**Fix:** Each step of a lock call ignores signals for 100 ms and four round trips to its group. A lock that is granted meanwhile succeeds, and the handler runs afterwards.

**Limit:** A signal after that age still costs the waiter its position in the queue.

**Cost:** A signal in the first 100 ms of a real wait takes effect up to 150 ms after its start.

**Test:** `mount/timer-signals-starve-lock`, `mount/timer-signals-starve-downgrade`.
