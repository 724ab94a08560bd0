# An unlock queued behind another process's page drop (43.2, fixed)

Found by an independent tester. A process's page fault waited for a group that was cut off. An unrelated process's unlock in another group
then failed with `ETIMEDOUT`, although no page was dirty.

**Cause.** The end of an exclusive lock writes back all read-write mappings, as a task in each file's queue. The missed heartbeat had put a drop of
the pages there, which waited for the locked page of the fault.

**Fix.** That write-back has its own queue. `sync_file_range` waits only for pages that are dirty or being written, also by a drop.

**A trap.** The file's queue also kept the write-back's `open` away from a refresh of the size. That `open` makes the kernel discard the attributes in flight, so a
stream of unlocks could have used up all attempts of a refresh. A mutex for each inode now excludes the two.

That mutex brought the fault back if the group was cut off during a refresh (46.14): about half of the unlocks of `cluster/unlock_waits_for_size_refresh_in_another_group`
failed after 5 s. The write-back now waits for it for at most 1 s, so it costs a refresh at most one attempt a second. Then 45 of 45 unlocks succeeded.

**Test.** `cluster/unlock_fails_beside_blocked_page_fault`

**Cost.** Not measured.
