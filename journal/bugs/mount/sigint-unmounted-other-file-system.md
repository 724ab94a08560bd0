# SIGINT to `serve --mount` unmounted the operator's file system (62.15)

**Found by:** A model tester. A tmpfs under the mountpoint lost its files.

**Cause:** The server unmounted whatever was at the path.

**Fix:** It unmounts only if the path leads to a rangefs mount, and waits for a mount process that is starting.

**Test:** `mount/sigint-unmounts-other-file-system`.
