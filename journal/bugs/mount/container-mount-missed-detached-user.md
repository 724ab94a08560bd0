# A mount in a container dropped a fence that a hidden process needed (87.1)

**Found by:** A model tester who reviewed [the fix of 83.1](former-bind-path-fenced-new-mount.md), which caused it. No release has it. A former lock holder overwrote the next one's data.

**Cause:** The new mount took an empty scan of its own `/proc` for proof that nobody used the detached path. I had noted that as a limit, and wrongly thought it too contrived to matter.

**Fix:** The scan counts only if `/proc` shows the first mount's process, and that mount has had no `open` or GETATTR from outside its PID namespace. It publishes the latter
by releasing the first byte of its lock on the state file, so that file keeps its format.

The tester also saw, from reading, that a bind mount which `mount --move` had taken away counted as harmless. Now only users at the mount's first path do (`mount/mount_at_former_bind_path_is_fenced --move`).

**Cost:** With either mount in a container, or while another bind mount of the first is in use, the false fence of 83.1 can remain, on the safe side.

**Test:** `mount/container_mount_at_bind_path_has_no_fence`, also with `--same-container`.
