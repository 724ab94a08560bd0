# Queued writes were reordered (80.3)

A model tester found it by reading. It was never released.

**How it showed.** Behind a stalled log, 48 clients each queued an overlapping write, one after another. When the stall ended, 23 of the 48 bytes came from an earlier write than they should have. 0.5.0 kept the order.
No client of ours relies on it, and NFS gives concurrent calls no order, but the manual promises admission in order of arrival.

**Cause.** The [retries moved](../../design/storage/retries-of-queued-writes.md) from the store's one thread to the event loops. The writes of one round of admission then ran in parallel.

**Fix.** `WriteRetryQueue` runs the retries of one file one at a time, in their order of admission. Different files still run in parallel, which is what the loops gained.

**Options that were not built.** One order across all files is the single thread again, which had under half of the rate past capacity. An order within the store's queue would need a timeout for each retry that never comes,
and would hold a busy file in the queue for as long as it has one write outstanding.

**What is not ordered.** Once every queued write has been admitted, a new write can execute before their retries. A retry that finds the log full again returns to its position in the queue, and a later one that was admitted with it can pass it.
Both were so in 0.5.0.

**Cost.** In an overload, the writes of one file use one loop at a time. Not measured.

**Tests.** `store/queued_writes_are_reordered`, which failed in its first round without the fix, and `QueuedWriteTest.TheRetriesOfOneFileRunInOrder`.
