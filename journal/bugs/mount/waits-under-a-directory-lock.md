# A link and a volume's first lookup blocked their directory (4.10)

**Found by.** A reading of [the earlier fix](unlink-behind-a-new-write.md). The lookup came from earlier work.

**Cause.** The kernel holds the directory's lock during both. The mount can restart a call with `ESTALE` and let it
wait without the lock, but the kernel returns that error for the last component of a name that is being changed.

**Fix.** The mount reads the call's paths from its memory. A link restarts at its source's LOOKUP, and never at its
new name's. A first LOOKUP restarts after 0.5 s if the parent's group says that the name is a referral.

**Tests.** `mount/unlink-behind-new-write-blocks-directory` with `--link`, `--same-name` and `--existing`, and
`cluster/known_46_lookup_of_failed_volume_blocks_parent`, also with `--mkdir`.

**Open.** The restart cannot help a change of the volume's own name (`--existing`), an untraceable caller, or a call
that has already used the kernel's one retry. A thread's identical later call looks like that one. For a rename
between directories no fix can exist: `lock_rename` holds the file system's one mutex until the reply, and only the
group that is down knows the result.

**Cost.** A timer for each LOOKUP that goes to the server, and one more request after 0.5 s.
