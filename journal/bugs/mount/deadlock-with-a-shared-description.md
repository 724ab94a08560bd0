# `EDEADLK` although a child could unlock a shared description (4.8)

**Found by.** A reading of [the earlier fix](deadlock-with-inherited-lock.md).

**Cause.** A process left deadlock detection only when it closed its descriptor. FUSE does not report `fork`.

**Fix.** `DescriptionLockTable` records OFD and `flock` requests. Before the detector reports a process that holds
such a lock, it compares that file's descriptors by `kcmp` with those of the opener and of both processes'
descendants.

**Tests.** `mount/false-deadlock-with-inherited-lock --keep`. `mount/deadlock-beside-idle-child` checks that other
children suppress no report.

**Orphans.** The scan also covers the orphans of the locker's session that started after the open, and their
descendants. `--keep --orphan` failed without that.

**Open, not attempted.** A sharer that has left that session too (`--daemon`), or got the descriptor over a socket.
To find it, each examination would have to read every descriptor on the host, and could wait for any process's
`execve`.

**Cost.** One read of /proc for each new lock owner, and a scan of the processes at each examination of such a
holder. A real deadlock is not reported while that holder shares a description of the file.

**The search was replaced.** No scan finds every sharer, so a process that holds an OFD lock, a `flock` or a lock of unknown kind is now
in no reported deadlock, as in Linux. `--daemon` passes. More real deadlocks go unreported (4.13).
