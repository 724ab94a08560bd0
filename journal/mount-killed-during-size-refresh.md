# A mount that was killed with its watchdog never exited

**Found by:** An independent model tester of the core. Its callers hung too.

**Cause:** A size refresh waits for the mount's own reply, which SIGKILL does not interrupt. That thread kept
`/dev/fuse` open, so the kernel never aborted the connection.

**Fix:** Each call on the mount's own paths runs on a thread that has closed its copies of all descriptors.

Still open: a thread that drops mapped pages waits inside a write to `/dev/fuse`, so only the watchdog or `umount -f`
can end it.

**Tests:** `core/mount_killed_with_watchdog_hangs`.

**Cost:** A short-lived thread for each refresh.
