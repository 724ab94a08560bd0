# A queued write ran after a reload had withdrawn its client's access (82.1)

**Found by.** A model tester of the store's limits.

**Symptom.** A write waited in the store's queue while a reload made its client read-only, or removed it. The write landed afterwards.

**Cause.** Only a parked request checked again whether its connection's rights were outdated. One that waits for the store is suspended without being parked.

**Fix.** Every suspended operation checks that when it resumes, and gets NFS4ERR_DELAY. The retry has the new rights. A client certificate's expiry
now marks its connection in the same way; that has no test.

**Cost.** None.

**Test.** `store/queued_write_passes_reload`, also with `--removed`.
