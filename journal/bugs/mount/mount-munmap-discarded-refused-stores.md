# `munmap` discarded refused stores without an error

**Found by:** An independent model tester of the core (fault 3.20). The unlock succeeded, and the store was gone.

**Cause:** A mapping can outlive its descriptor. Its end released the file, and no descriptor was left to report the loss.

**Fix:** Each descriptor that has an exclusive lock at that moment reports `EIO` once to each of its processes.

**Tests:** `mount/munmap-discards-refused-stores-silently`.

**Cost:** Unrelated holders get that error too.
