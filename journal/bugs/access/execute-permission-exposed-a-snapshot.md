# Execute permission let a user read a snapshot after `chmod go-r` (48.3)

- **Found by:** An independent tester of `.snapshot`.
- **Symptom:** After a file went from 0755 to 0711, other users of a mount were denied it, but could read its copy in `.snapshot`.
- **Cause:** A client reads a program to run it, so the server lets execute permission allow a READ, and the client's kernel denies
  `open` for reading. Below `.snapshot` that kernel sees only the snapshot's mode, so nobody enforced the current one.
- **Fix:** Execute permission allows reading only if the snapshot's own permissions deny reading, so that the kernel denies it too. A program that
  has lost its read permission since cannot be run from the snapshot. Never allowing it would be simpler, but would also refuse a program that was
  always execute-only. State: fixed.
- **Test:** `operator/snapshot_of_execute_only_file_is_readable`, `ExecutePermissionAllowsReadingOnlyIfTheSnapshotIsExecuteOnly`.
