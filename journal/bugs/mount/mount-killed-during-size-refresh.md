# A mount that was killed with its watchdog never exited

**Found by:** An independent model tester of the core. Its callers hung too.

**Cause:** A size refresh waits for the mount's own reply, which SIGKILL does not interrupt. That thread kept
`/dev/fuse` open, so the kernel never aborted the connection.

**Fix:** Each call on the mount's own paths runs on a thread that has closed its copies of all descriptors.

Still open: a thread that drops mapped pages waits inside a write to `/dev/fuse`, so only the watchdog or `umount -f`
can end it.

**Tests:** `core/mount_killed_with_watchdog_hangs`.

**Cost:** A short-lived thread for each refresh.

## The drop of mapped pages

It did not reproduce on Linux 7.3, with a withheld write-back or a withheld page read. The thread's stack showed
`invalidate_inode_pages2_range_killable`, and the callers got `ECONNABORTED`. The source of 6.12 has no killable form, so
`mount/mount-killed-during-page-drop-hangs` stays open.

In a Linux 6.12 guest that case did not reach its trigger: the server in the guest refused the mount's session with
"Permission denied". The likely cause is that the guest does not load `inet_diag`, with which the server identifies
a local peer. No fix was attempted.

**Rejected, from reading Linux 6.12:** A thread with a descriptor table of its own could drop pages through a clone of `/dev/fuse`. The exit of the others would then end the requests that the mount has read.
But `fuse_dev_release` aborts the connection only for the last clone, so the drop would still hang on any page whose request is unread, as each fault after the kill is.
