# An unlock skipped the stores of unrelated processes

**Found by:** Reading, as the remainder of fault 3.7. The next holder read old bytes.

**Cause:** The mount could write back a file only by dropping its pages, which it avoided for unrelated programs.

**Fix:** The end of an exclusive lock now writes back every other read-write mapping too. The mount opens the file under its
private directory, answers that open itself, and calls `sync_file_range`, so the pages stay. Concurrent unlocks share the work.

**No fix for the rest:** It waits 5 s for such a file. Nothing shows which lock guards a store. So if the write-back waits for a
stopped client, the requests are those of `SlowFileTest.WriteBackDelaysNoUnlockOfAnotherProcess`, in which the unlock
must return. Without a limit, one store would stall every exclusive unlock on the mount for a lease.

**Tests:** `mount/unlock-skips-stores-of-unrelated-process`. It is open with `--blocked`.

**Cost:** On a busy host, the median lock and unlock beside one unrelated mapping took 0.99 ms instead of 0.65, and beside 60 of
them 9.0 ms instead of 8.6. A blocked file delays unlocks by up to 5 s, twice.
