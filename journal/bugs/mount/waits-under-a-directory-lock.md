# A link and a volume's first lookup blocked their directory (4.10)

**Found by.** A reading of [the earlier fix](unlink-behind-a-new-write.md). The lookup came from earlier work.

**Cause.** The kernel holds the directory's lock during both. The mount can restart a call with `ESTALE` and let it
wait without the lock, but the kernel returns that error for the last component of a name that is being changed.

**Fix.** The mount reads the call's paths from its memory. A link restarts at its source's LOOKUP, and never at its
new name's. A first LOOKUP restarts after 0.5 s if the parent's group says that the name is a referral.

**Tests.** `mount/unlink-behind-new-write-blocks-directory` with `--link`, `--same-name` and `--existing`, and
`cluster/known_46_lookup_of_failed_volume_blocks_parent`, also with `--mkdir`.

**A `mkdir` of the volume's own name** (`--existing`) cannot be restarted. But the root group has said that the name exists, so its LOOKUP now fails with
`EEXIST`, which the kernel returns. The mount recognizes that LOOKUP by the caller's kernel stack: a path's last component could also be reached earlier, through a symbolic link.

**Limits.** The restart cannot help an untraceable caller, or a call that has already used the kernel's one retry. A removal or rename of a volume always fails, but its error depends on
the volume root's owner, which only the group that is down knows. For a rename between directories no fix can exist: `lock_rename` holds the file system's one mutex until the reply.

**Cost.** A timer for each LOOKUP that goes to the server, and one more request after 0.5 s.
