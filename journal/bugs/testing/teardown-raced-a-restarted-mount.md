# A fault case hung in its teardown

**Found by.** A run of all cases: `cluster/server_is_ready_before_its_mount` passed its check, and then timed out after 400 s. It recurred in 1 of 64 repeats.

**Cause.** The script killed the mount process of `serve --mount` before its server, which started another in 2 ms. That one outlived the servers, mounted after the harness had unmounted,
and waited for them. The removal of the workspace then blocked in `stat`. Two other scripts had the same order.

**Fix.** They use the group harness's teardown, which kills the servers first. No check changed.
