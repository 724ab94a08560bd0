# A restore filled a directory before it made it private (46.1)

**Symptom.** A directory of mode 0700 had since become 0755 with another owner. `restore --path` restored its files of mode 0644, and then failed to
change the owner, whose quota was full. Another user read the files. Without a failure they were readable until the last step.

**Fix.** An existing directory gets its owner, mode and ACL before the first change below it. If that fails, nothing below it is restored.

| Other option | Why not |
|---|---|
| Set every directory first | One that only gains mode bits may be all that protects the current versions of its files. It is still set last. |
| Set the intersection first, and the rest last | Two owners or two ACLs have no intersection that a directory can hold. |

**Test.** `operator/restore_exposes_private_directory`.

**Cost.** One more SETATTR, in sequence, for each such directory.
