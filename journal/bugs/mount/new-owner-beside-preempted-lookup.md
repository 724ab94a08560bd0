# A file's new owner got `EPERM` beside a preempted lookup (45.4)

**Found by:** Reading, as the remainder of an earlier fix. A forced race gave `EPERM` at the first attempt.

**Cause:** A thread that takes an old reply late makes the kernel discard a pending newer one, and the kernel checks the owner without a GETATTR.

**Fix:** If a lookup finds that another client has changed a regular file's mode or owner, the mount first gives them to the kernel by a lookup of its own, and checks them.
That was rejected before because it can need the root's lock, which [now ends the wait](rename-deadlocked-with-write-after-eviction.md) after 250 ms.

**Test:** `mount/new-owner-beside-preempted-lookup`.

**Cost:** One round trip at the first lookup of a known file after such a change.
