# SIGINT left an unused mount in place

**Found by** a failure of `ServeMountTest.UnmountsAnUnusedMountOnSigint`, which repeated in 6 of 60 runs on a busy host.

**Cause.** The server tried to unmount once, and any call in progress makes a mount busy. The test stops the server just after the
mount has started. We did not identify the call.

**Fix.** It tries for 2 s. The test then passed 150 of 150 runs.

**Cost.** Ctrl-C takes 2 s longer if the mount is in use.
