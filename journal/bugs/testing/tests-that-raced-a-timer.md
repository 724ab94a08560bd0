# Tests that raced a timer of the product

Each failed once while compilers kept the host's load near 200.

| Test | Cause | Fix |
|---|---|---|
| `KilledWriterTest`, during a restart | It needs a write to wait for a stopped mount. That mount's reclaim bounds shrink 100 ms after its open, and the guest took 190 ms to start and kill the writer. | The server is paused from that open to its restart. A first attempt gave the mount a lock instead, but the server then rightly refused the write, which the test must see land. |
| `AbandonedHistoryTest`, and `AStandbyBacksUpWhileWritersLapItsLog` with ThreadSanitizer | The primary changed, and a command ran on the former one. It logs no reason; presumably its apply or commit thread stalled for over 1 s. | The tests of replicated data, in which no primary falls silent, have a lease of 4 s, which is also the stall timeout. |
| The scenario `OnlyTheHandedOverFileWaitsForAnAbsentVisitor` passed without its safeguard | A simulated disk task that was scheduled before a stall still runs in it. After an unrelated change of timing, it could commit the entry that the power loss should drop. | The scenario lets that task run first, and fails without the safeguard again. |
| `group/failed_starts_revoke_locks` exceeded its 380 s | Its 1,030 starts need 50 s of one core, in series. With an equal share of the cores it took 176 to 297 s, and `Popen.wait` added up to 50 ms of polling to each start. | It runs at nice -10 and waits on a pidfd: 71 s, while the former script took 133 s beside it. Its timeout is unchanged. |
