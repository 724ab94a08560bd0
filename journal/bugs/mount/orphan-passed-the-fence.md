# An orphan of a lock holder passed the mount's fence

**Found by:** Earlier work, as the remainder of fault 1.2. A daemon that a holder had started, and that had closed the
locked descriptor, overwrote the next holder's file.

**Cause:** `/proc` shows only a process's present parent.

**Fix:** A process counts as a descendant if it can be an adopted one: it started after the descriptor was opened, it is in
the cgroup of the locker or opener, and its parent is one of them or of their ancestors. That parent must be process 1 or in
another session, since `/proc` does not show subreapers.

**No fix for the rest:** A daemon from before the open, or in another cgroup, looks like any bystander, and can have learned
of the lock only outside the file system. Fencing it means fencing the whole mount until one process closes a file. The kernel's
fork events would show descent only, and `drivers/connector/cn_proc.c` gives them only to the initial PID namespace.

**Tests:** `mount/detached-process-is-not-fenced`. It is open with `--earlier`.

**Cost:** Without separate cgroups, a new child of process 1 gets `EIO` too, until the holder closes its descriptor.
