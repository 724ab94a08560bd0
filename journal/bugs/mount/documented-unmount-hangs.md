# The manual's command to remove the server's mount hung (11.11)

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `umount DIRECTORY` did not return after the server had stopped.

**Cause.** umount calls `stat` and `fstatfs` first. Like every call on the mount, they wait for the server, so that jobs
survive a restart.

**Fix.** The procedure uses `umount -c`, which makes neither call. The product is unchanged.

**Tests.** The fault case of 11.11 runs the manual's command.

**Cost.** None.
