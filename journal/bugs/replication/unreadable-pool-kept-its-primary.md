# A primary with an unreadable pool stayed (46.11)

Found by a model tester. Reads gave EIO, although the standbys were intact.

**Cause.** A repair writes the block to the pool and reads it from there. Nothing reacted if that failed.

**Fix.** The store counts the reads of current data that fail although a replica has supplied the block. A primary hands over at its next
check, within 1 s.

**Cost.** The reads until then still fail.

**Test.** `group/unreadable_pool_keeps_its_primary`.
