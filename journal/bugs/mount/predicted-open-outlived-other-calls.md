# A predicted open outlived a `stat` or an `unlink` (62.29, 68.17)

**Found by:** Two model testers. After a `stat`, a stopped mount delayed another client's removal of that file for a lease. After an `unlink`, a closed file filled its quota for 1 s.

**Cause:** A LOOKUP does not name its system call. After a process's opens, the mount opened the next name too, and kept that file for 0.5 to 1 s. The deferred CLOSE, which was suspected for the quota, waits only 15 to 35 ms for its batch.

**Fix:** Before a predicted open, the mount reads the caller's system call, and makes a plain lookup if that is known to be no open.

**Limit:** A caller that the mount may not trace still gets the prediction.

**Cost:** One read of `/proc/PID/syscall` for each predicted open. On three busy cores, the median open and close of 500 files took 203, 172 and 215 µs, against 166, 170 and 109 µs for 0.5.0 in alternate runs; that includes other changes.

**Test:** `mount/stat-keeps-file-delegated`, `operator/closed_unnamed_file_keeps_quota`.
