# A `close` during another thread's lock wait

**Found by.** An independent model tester of the clients and the mount.

**Symptom.** With two descriptors of one file, a process lost an acknowledged lock, kept a lock whose call had
failed, or closed its lock without writing a mapping back.

**Cause.** The mount kept only the description of each owner's latest request, and its RELEASE unlocked
everything of that owner.

**Fix.** `LockOwnerTable` keeps each owner's pending requests, and the ranges granted through each
description. A RELEASE unlocks only the bytes that no other description of the owner has or awaits.

**Tests.** The fault cases 4.16.

**Cost.** A second copy of each fcntl lock's range.
