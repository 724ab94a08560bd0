# `serve --mount` took a detached mount for a mounted one (62.2)

**Found by:** A model tester. After `umount` and a restart, the directory stayed local while another mount namespace kept the old process alive, and `health` succeeded.

**Cause:** The process held the lock on `mount.lock` until it exited, and that alone stopped a new one. So did a living child of the server.

**Fix:** The lock ends when the process serves. From then on, only the record of the device at the mountpoint counts. It is now an OFD lock, because a process of 0.5.0
keeps its `flock`. `health` reports a missing mount.

**Test:** `mount/server-takes-detached-mount-for-mounted`, also with `--lazy`.
