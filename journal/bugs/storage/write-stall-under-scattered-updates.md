# Sustained scattered updates stall writes (5.14)

- **Found by:** Earlier measurements, which `docs/storage.md` has.
- **State:** Open, and not attempted: a fix is speed work. The run needs 46 GB and five minutes of a quiet
  disk, and was not repeated. Its outcome depends on the device, so it has no deterministic case.
- **Tests:** `store/write_stall_keeps_locks` injects a stall of 45 s. It passes: no call fails and no lock is
  lost.
