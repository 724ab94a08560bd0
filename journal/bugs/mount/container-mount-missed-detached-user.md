# A mount in a container dropped a fence that a hidden process needed (87.1)

**Found by:** A model tester who reviewed [the fix of 83.1](former-bind-path-fenced-new-mount.md), which caused it. No release has it. A former lock holder overwrote the next one's data.

**Cause:** The new mount took an empty scan of its own `/proc` for proof that nobody used the detached path. I had noted that as a limit, and wrongly thought it too contrived to matter.

**First fix (eb22fb78):** The scan counted only if `/proc` showed the first mount's process, and that mount had had no `open` or GETATTR from outside its PID namespace.

**Fix:** Two more ways around the scan were found, so it is removed, and 83.1 is open again.

**Test:** `mount/container_mount_at_bind_path_has_no_fence`, also with `--same-container`.
