# A restarted mount had no fence

**Found by:** An independent model tester of the mount (fault 1.20). After `serve --mount` had replaced a killed mount, a job
under `flock` wrote through the new one, over the next holder's data.

**Cause:** The record of lock holders ended with the process.

**Fix:** A mount that detaches a killed one fences each process that still has a file of it open, and its descendants. It keeps
a descriptor of the old root, so that no other file system gets that device number.

**Not attempted:** If the old mount was unmounted first, also by SIGTERM, the new one does not know its device. That needs a
record outside both processes. Callers outside the mount's PID namespace are not covered either.

**Tests:** `mount/restarted-mount-has-no-fence`. It is open with `--unmounted`.

**Cost:** Processes that had no lock must also close their old files first. Until 3 s after the last has, each change reads `/proc`.
