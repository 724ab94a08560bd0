# A file's new owner got `EPERM` after another process's `stat` (45.4)

**Found by.** An independent model tester of the mount. Release 0.4.0 has it too.

**Symptom.** A process calls `stat`, and another client gives the file to a user. Within 1 s, that user's first `chmod`, `utime`, or `unlink` in a sticky directory failed.

**Cause.** The first thread may not have taken its reply yet, which has a timeout. So the mount invalidates the attributes before another thread's reply, and the kernel then discards that one too.
A GETATTR repairs that for most calls, but the kernel checks the owner without one.

**Fix.** A reply with another mode, owner or group omits the invalidation, and has no timeout.

**What remains.** If the first thread does not run from its reply until the second LOOKUP is pending, across the whole `chown`, the kernel keeps the old attributes for that call. That was not observed.
A refresh before the reply would be exact, but can need the root directory's lock, which an `unlink` holds during its LOOKUP.

**Test.** `mount/new-owner-changes-mode`.
