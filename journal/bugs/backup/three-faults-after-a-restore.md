# Three faults after a restore (46.2, 46.3, 46.9)

All three were unconfirmed leads, and all reproduced.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A partly restored file that was removed kept its blocks, also after a restart, and `check` failed for good. | Its mark counted as state, and an orphan is deleted only with its last state. | An orphan's mark does not count. File IDs are never reused, so the row can wait for the next listing of marks. | `APartlyRestoredFileIsDeletedWithItsLastName` |
| In a restored store's first lease, `restore --path` of a missing file failed. | The creation used the non-blocking lock of existing files, which also refuses to wait for a grace period. | It prints a note and waits. With a lease of 5 s, 50 files were restored after 4.8 s. Existing files still fail before any change. | `ARestoreOfAMissingFileWaitsForTheFirstLeaseOfARestoredStore` |
| After a restore had shortened a file of over 170 blocks with a damaged index, every `check` reported that index, and freed nothing. | A large truncation leaves the old version to the eraser. `check` replayed the truncation from the log, but has no threads, so that version stayed. | `check` erases the unused versions that have an unreadable node, and then frees their blocks. | `ACheckAfterARestartFreesTheDamagedIndexOfATruncatedFile` |

**Wrong guess.** Lost pointers past the end of the file were blamed for the third. A truncation to size 0 showed it too, and the report listed two versions.
