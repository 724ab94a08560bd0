# Before Linux 6.9, the watchdog kept a killed mount hanging (71.9)

**Found by:** A model tester, on Linux 6.1. The mount never exited, and SIGKILL ended none of its callers.

**Cause:** A size refresh waited for a request that the mount had read, which the last close of `/dev/fuse` would end. The watchdog held that descriptor, and ignored the failure of `FUSE_NOTIFY_RESEND`.

**Fix:** After that failure it aborts the connection through the FUSE control file system, which root can mount privately if it is absent. Without access, it fails the unread requests for 1 s, and exits.

**Test:** `scripts/test-kernel-mount --linux-6.1 71.9`.
