# Closing a store waited for its writeback (82.3)

A model tester found it. 0.5.0 had the same wait, but shorter, since its batches of writeback were larger.

**How it showed.** In a pair, with 150 MiB not written back and 10 ms for each call of writeback, a switchover served nothing for 14 to 16 s. SIGTERM of a single server waited as well.

**Cause.** The successor needs the former primary as its standby, which reopens its store first. Closing joined the writeback thread, whose step covered the whole backlog, and a checkpoint that waited for it.

**Fix.** Closing cancels both after the current batch. The abandoned checkpoint is never committed, and the log has its changes. A stop with a full log still writes the checkpoint that it needs, before the cancellation.
The switchover took 0.3 s, in one run.

**Cost.** The next start replays up to one window more, and writes those blocks again.

**Tests.** `group/switchover_waits_for_writeback`, and `ThrottlingTest.ClosingTheStoreAbandons*`, which also cuts the power afterwards.
