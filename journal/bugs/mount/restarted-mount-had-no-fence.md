# A restarted mount had no fence

**Found by:** An independent model tester of the mount (fault 1.20). After `serve --mount` had replaced a killed mount, a job
under `flock` wrote through the new one, over the next holder's data.

**Cause:** The record of lock holders ended with the process.

**Fix:** A mount that detaches a killed one fences each process that still has a file of it open, and its descendants. It keeps
a descriptor of the old root, so that no other file system gets that device number.

Each mount also stores its device in the extended attribute `user.rangefs.device` of the directory that it covers. After an unmount,
also by SIGTERM, its successor looks in `/proc` for a file of that device. The number can have been reused, so it fences only if
`fstatfs` of that file gives `ENOTCONN`. The search ends after 5 s.

**Not attempted:** A directory that takes no such attribute, a detached mount that still runs, and callers outside the mount's PID namespace.

**Tests:** `mount/restarted-mount-has-no-fence`, also with `--unmounted` and `--terminated`. It is open with `--read-only`.

**Cost:** Processes that had no lock must also close their old files first ([4.28](remount-fenced-a-process-without-a-lock.md)). Until 3 s after the last has, each change reads `/proc`.
