# The simulator reported an allowed order of two concurrent writes (11.7)

**Found by.** The simulator, at seed 24534 of 4eff7bf.

**Symptom.** Write A was unawaited, a read returned it, and a power loss undid it. The program started an overlapping
write B, and the repeated A executed last.

**Cause.** Neither write had returned when the other began, so either order is right, as with POSIX AIO. The oracle
orders A first only if the same server instance served the read and B. But it noted the instance when the read's reply
arrived, which was after the restart.

**Fix.** A read that spans a restart counts as served by the earlier instance. The product is unchanged. With
only this change, 4eff7bf passes that seed.

**Cost.** None.
