# The server's mount hung after a move of the data directory (62.14)

**Found by:** A model tester. A job's write waited, and its lock passed to another client.

**Cause:** The mount knows only `nfs.sock` at the old path, and the server compared only the mountpoint.

**Fix:** Before it opens its store, the server compares the mount's source in the mount table with its data directory, and refuses to start. That also covers a mount of 0.5.0.
The message offers a symbolic link, which keeps the locks. A member's mount has further addresses, and is accepted.

**Test:** `mount/host-mount-hangs-after-data-directory-move`.
