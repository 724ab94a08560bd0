# `serve --mount` was ready before its mount (71.2)

**Found by:** A model tester. A job that started at `READY=1` locked and wrote in the local directory, which the mount then hid.

**Cause:** The mount process connected before it mounted, and neither readiness nor health looked at it.

**Fix:** The server's mount process mounts first, and then connects without a timeout. The kernel holds every call until the first reply. `READY=1` waits for that mount, and `health` reports its absence.

**Rejected:** A dead mount as a placeholder. Jobs that start with the server would fail, and a user other than root cannot replace it.

**A hang that it exposed:** The mount holds requests for the root's attributes until its own first lookup has ended. A user's `utimensat` of the root makes such a request
with the root's lock held, which that lookup needs. The window had been a few milliseconds, and was now the whole wait for the server. The requests are held for at most 1 s
(`mount/call-on-connecting-mount-deadlocks`).

**Cost:** While the server is unreachable, calls on a replaced mount now wait instead of failing. A member of another group than the root is not ready until etcd has the root group's addresses.

**Test:** `cluster/server_is_ready_before_its_mount`, also with `--single-server`.
