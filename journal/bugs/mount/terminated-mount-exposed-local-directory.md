# SIGTERM of a busy mount exposed the local directory (62.1)

**Found by:** A model tester. After the signal, a job got a `flock` that another mount held, and its synced record never reached the server.

**Cause:** libfuse unmounts lazily, whatever is in use.

**Fix:** `KernelMount` owns the mount, and libfuse only adopts its descriptor. A signal makes a plain `umount`, which the kernel refuses for a busy
mount, so that one stays dead until a successor replaces it. The attempt precedes the answers to pending calls, so they count as a use. It also precedes
the close of the connection, so it cannot hit a successor. The mount of `serve --mount` never unmounts itself.

**Limit:** A job that has nothing open between two calls is no use that the kernel can see.

**Cost:** A busy mount needs `umount` after its signal. A user other than root must detach it before mounting again.

**Test:** `mount/terminated-mount-exposes-local-directory`, also with `--host-mount`.
