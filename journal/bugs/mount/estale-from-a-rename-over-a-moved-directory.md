# A rename gave `ESTALE` while another client moved its target (4.25)

**Found by.** An independent model tester of [the fix of 4.4](removal-of-a-moved-directory.md), which caused it.

**Symptom.** Four processes on two mounts took a lock by renaming their directories to one name. 53 of 2,841 attempts
gave `ESTALE` instead of success or `ENOTEMPTY`.

**Cause.** The server refuses the rename if its target has moved, and the kernel repeats the call only once.

**Fix.** On the last attempt, the mount lists the moved directory. If it has entries, and the modification time that
the kernel was last given, the rename fails with `ENOTEMPTY`, as it would have at the lookup.

**Open.** A target that is empty, unreadable or has changed still gives `ESTALE`, and nothing changes (`--empty`).

**Failed attempt.** A prototype sent the last attempt without the server's check. The rename of `--empty` succeeded,
but the kernel marked the moved directory as dead: `mkdirat` on its descriptor gave `ENOENT`. That is 4.4 again, a
wrong answer in place of a harmless error.

**Test.** `mount/rename-over-twice-moved-directory`.

**Cost.** Two round trips for such a rename.

**Further options, by reasoning only.** The repeated LOOKUP could hide the target, or give it a node ID that nobody else gets, so that
the kernel marks no live inode as dead. Either unhashes the target's entry. If the rename then fails, `getcwd` in that directory gives
`ENOENT`, which is again a wrong answer in place of a harmless error. Reserving the name at the server from that LOOKUP to the RENAME
needs a timeout, so it would only make the error rarer.
