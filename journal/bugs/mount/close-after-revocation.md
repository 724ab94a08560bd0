# A revoked holder closed without an error

**Found by.** An independent model tester of the library.

**Symptom.** A partitioned holder unlocked and closed after its lock had passed on, and never learned of
it.

**Cause.** The close retired the file at once, so no reclaim was refused.

**Fix.** After a release past the deadline, `close` and `unlock_all` keep the file until the lease is
valid again or the file is lost.

**Tests.** The fault case 1.10.

**Cost.** Those calls wait for the server.
