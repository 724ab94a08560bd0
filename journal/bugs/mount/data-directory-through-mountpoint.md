# `serve --mount` hung if the data directory's path led through the mountpoint (73.2)

**Found by:** An independent model tester of the fix of [71.2](server-was-ready-before-its-mount.md), which caused it: `rangefs serve --data-dir ../data --mount /mnt/ledgers`, started in /mnt/ledgers.

**Cause:** The absolute path kept `ledgers/..`. The mount covers the directory before it connects, and then waited for itself to resolve the socket and the key file.

**Fix:** With `mount`, each `..` in `data_dir` and `mount` is replaced by the parent of the resolved directory before it. That needs no request to a mount there.

**Rejected:** `weakly_canonical` calls `lstat` on the mountpoint, which waits at a restart while the server is down. It would also remove the symbolic links through which a running mount finds a moved data directory.

**Test:** `mount/data-directory-relative-to-mountpoint`.

**Symbolic links:** A link's own target can lead through the mountpoint too, and the data directory can be below it. `serve` now follows the links by hand,
stops at the mountpoint, and refuses such a `data_dir` before it mounts. The test's `--link` shows it.

**Cost:** None.
