# The fault shims missed range syncs (80.1)

A model tester found it by reading. Behind over 8 MiB of later writes, a checkpoint [syncs ranges by `msync`](../../design/storage/checkpoints-behind-a-backlog.md). No shim intercepted that call, so injected
sync faults missed the pool just when it was busiest, and only unit tests covered that path.

**Fix.** All five shims intercept it. Those that select files find the mapped file in `/proc/self/maps` (`tests/faults/mapped_file.h`). The tester's version intercepted `mmap` instead, which the allocator also calls.

**Test.** `store/power_loss_behind_backlog` stalls writeback, writes 128 MiB, lets one checkpoint pass, kills the server and undoes every write that no sync covers: about 62 MiB of the pool. All data must be there.
`--failed-sync` fails the `msync`, and expects an exit and no loss. `--ignore-range-syncs` undoes the synced ranges too, and expects damage, which shows that the test depends on them.

It runs on tmpfs, so it shows which ranges are synced and when, not that the kernel makes them durable.
