# A case of restores shared a mountpoint with 0.4.0

**Found** by CI: `operator/restore_accepts_two_histories --release-base` got `EIO` from a new mount, which said that the previous mount was still in use by no visible process.

**Cause,** from reading. A mount of 0.4.0 leaves only its device number, in an attribute of the mountpoint. A later mount there is fenced while a file system with that number exists and is not known to be another.
Device numbers are shared by all namespaces, so a concurrent test's mount can take that number. The fence is right to assume the worse.

**Fix.** The case is about backups, so each version has its own mountpoint. Its checks are unchanged.
