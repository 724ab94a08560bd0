# A mount's own working directory kept it fenced (62.13)

**Found by:** A model tester. After a remount from a shell in the killed mount, every change gave `EIO` for ever.

**Cause:** The watchdog was forked before the daemon changed to `/`, and other mounts never changed.

**Fix:** Every mount process changes to `/` once its path is resolved. So does a server whose working directory is in its own mount. Other servers stay, because a reload reads relative paths.

**Test:** `mount/watchdog-keeps-successor-fenced`, also with `--serve`.
