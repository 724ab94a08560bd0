# `mount.rangefs` refused generic options

**Found by:** A review (fault 14.7), and then by trying each option of mount(8). 0.4.0 refused 18 of them.

**Cause:** libfuse 3.14 rejects every option that it does not know.

**Fix:** Those without an effect on FUSE are dropped. `nosymfollow` is a protection, so it must not be dropped: the mount sets it with
`mount_setattr` before it answers any request. That call does not propagate to the copies in other mount namespaces. Passing the flag to
`mount` would, but then the program would have to mount without libfuse.

The helper also exited with 0 for `-o ro` on a directory that was mounted read-write. It now fails if a requested restriction is missing.

`updatedb` selects file systems by type, and reads no directory of settings. Editing another package's configuration file is against
Debian's policy, so the package adds `--add-prunefs` to plocate's service in a drop-in.

**Tests:** `mount/fstab-options`, also with `--mountpoints`.
