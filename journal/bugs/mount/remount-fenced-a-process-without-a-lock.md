# A remount fenced a process that had no lock

**Found by:** An independent model tester of [the fix of 1.20](restarted-mount-had-no-fence.md), which caused it (fault 4.28,
severity 3). After SIGTERM and a remount, a logger that opened its log again before closing the old descriptor got `EIO`, although
no process had a lock. A second remount, in contrast, ended the fence of a real lock holder (1.20).

**Cause:** The mountpoint's attribute always named the last mount.

**Fix:** A mount that ends on a signal keeps the attribute only if one of its open files has been used for a lock. Otherwise it
stores the device of the predecessor that it still fences, or removes the attribute.

**Not attempted:** Telling lock holders from other processes, and fencing the users of two earlier mounts at once.

**Tests:** `mount/second-remount-has-no-fence`, and `mount/remount-fences-process-without-lock`, which is open with `--other-lock`.

**Cost:** None measured.
