# A write never returned after a watching mount was revoked (2.5)

**Found by.** An independent model tester of clusters.

**Symptom.** The writer hung, and could neither expire nor be revoked, because its request was executing.

**Cause.** The reply waited in a list inside the watcher's client object, and the timer of that wait referred to the
object weakly. The revocation destroyed both.

**Fix.** The timer owns the client object.

**Tests.** The cases of 2.5.

**Cost.** The object lives up to a second longer.
