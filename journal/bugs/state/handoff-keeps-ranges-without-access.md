# A handoff lost a reader's locks after a revocation (11.13)

**Found by.** The simulator, at seed 20533085 of 354fdf5: one of a million new schedules.

**Symptom.** The server refused HAND_OVER with NFS4ERR_OPENMODE, and a responsive client lost all its locks.

**Cause.** After a revocation, the library opens a file again with only the access that is still in use. But it chose
the kind of the ranges to keep from its locks of the last 2 s, and so asked for exclusive ones through a read-only open.

**Fix.** `select_kept_kind` considers only the kinds that the open permits.

**Tests.** The fault case of 11.13, which fails without the fix, and that seed.

**Cost.** None.
