# Queued writes were reordered (80.3)

A model tester found it by reading. It was never released.

**How it showed.** Behind a stalled log, 48 clients each queued an overlapping write, one after another. When the stall ended, 23 of the 48 bytes came from an earlier write than they should have. 0.5.0 kept the order.
No client of ours relies on it, and NFS gives concurrent calls no order, but the manual promises admission in order of arrival.

**Cause.** The [retries moved](../../design/storage/retries-of-queued-writes.md) from the store's one thread to the event loops. The writes of one round of admission then ran in parallel.

**Fix.** `WriteRetryQueue` runs the retries of one file one at a time, in their order of admission. Different files still run in parallel, which is what the loops gained.

**A regression of the first fix (88.1),** found by another model tester: each retry was a task of its own, and a busy loop runs a new task only in its next iteration. 3,000 queued writes of one file took 3 to 5 s. A task now
runs up to 128 of them, and they take 0.12 to 0.14 s, as do those of 100 files.

**Options that were not built.** One order across all files is the single thread again, which had under half of the rate past capacity. An order within the store's queue would need a timeout for each retry that never comes,
and would hold a busy file in the queue for as long as it has one write outstanding.

**What is not ordered.** Once every queued write has been admitted, a new write can execute before their retries. A retry that finds the log full again returns to its position in the queue, and a later one that was admitted with it can pass it.
Both were so in 0.5.0.

**Cost.** In an overload, the writes of one file use one loop at a time.

**Tests.** `store/queued_writes_are_reordered`, which failed in its first round without the fix, and `QueuedWriteTest.TheRetriesOfOneFileRunInOrder`; for 88.1, `store/queued_writes_of_one_file_drain_slowly` and `WriteRetryQueueTest`.
