# Review of the block store

An independent reading of `src/storage` and of the backup and restore code, which looked first for
lost data. Each fault below but the second has a test that was seen to fail without its fix. No acknowledged write was lost to a
crash, and no block was reused too early. The faults were all in the handling of a second event: an
error, damage, a full disk or a rollback.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| An incremental backup restored wrong data, and `list_changed_ranges` missed blocks, after the data directory was replaced by an earlier copy | Both histories continued with the same epoch and indexes, so a position of the abandoned one passed as an ancestor | A single server starts each epoch at a random index below 2^38, and the history keeps both ends of each epoch | `IncrementalBackupTest.ABaseFromBeforeTheRollback*` |
| `restore` with backups of both histories could choose the abandoned one | The highest position counted as the newest | It refuses if an unused backup was taken later. A backup of a snapshot has the snapshot's time | `IncrementalBackupTest.RefusesToChoose*` |
| The migration turned data into zeros | It skipped blocks below an index node that it could not read, and then lowered `legacy_size`. Once the node was readable again they were holes | The step is repeated, and after 120 attempts those blocks are marked as lost | `MigrationTest.AnUnreadableIndexNode*` |
| A lack of descriptors lost blocks during the migration | A partial write could not open the data file, and any failed read counted as damage | The apply thread waits for a descriptor | `MigrationTest.TransientReadErrorsLoseNothing` |
| Two failed reads lost a block of the migration, and its data file was then shortened | No retry | 120 attempts, half a second apart | The same |
| A truncation in the log of version 1 was missing from the changed ranges | The data file already had it, so its replay changed nothing | Such a file's changes are tracked only from its last truncation | `MigrationTest.ListsATruncation*` |
| A restore reported success and left most of 38 damaged files unreadable | The last block of a file is written in part, and a partial write to a damaged block stays lost | A write from the start of the block to the end of the file replaces it | `DamageTest.OverwritingAPartialLastBlock*` |
| After a restore, a file stayed listed as damaged past its end | A damaged node stands for its whole range, whatever the size of the file | The repair makes that part a hole, unless the file still needs the node | `DamageTest.OverwritingAFileEnds*` |
| Small writes filled the disk for good | The write buffer counts logged bytes, but 6 bytes take a block of 4 KiB. The apply thread ran out of space, and deletions queued behind it | Writes wait while the blocks that the buffer may need exceed the free space | `FaultTest.SmallScatteredWrites*` |
| Deallocations under a snapshot did the same | They were always accepted, and each took blocks | They, and truncations to a size other than 0, are refused below a quarter of the reserve's size | `FaultTest.ChangesThatFreeNothing*` |

The first fix for the full disk let these changes use half of the reserve. The test still failed: the
reserve can only be allocated again from the file system, and the pool returns only regions of 4 MiB that
are entirely free. The reserve is now left to the case for which it exists, another program.

For the rollback, two other fixes were rejected. Skipping a random number of epochs leaves a chance of
about one in that number, and there are only 2^23 epochs. A random value in the backup's header would not
have protected clients' caches. With a random index, the chance is the number of mutations in the epoch
divided by 2^38.

## With real processes

Version 0.1.0 imported 40 files and served 400 random writes and truncations through a mount, and was
killed. The new server was killed 25 times within 0.3 s of its start, with writes in between, before its
migration ended. Then came a snapshot, a full and two incremental backups, a kill, a restore in place from
the snapshot and from the backups, and a restore into an empty directory. Every byte matched a model after
each step, in each run. Last, 300 random blocks and the last block of every file were damaged. No read
returned wrong bytes. The restore over that damage confirmed one of the faults above and found another.

`ConcurrencyTest` is new: a writer, a reader, snapshots, checkpoints and the scrub on real threads, with a
pool so small that blocks are reused all the time. It found nothing in 90,000 writes, or in 3,000
under ThreadSanitizer. Nor did 15 times the usual seeds of the three random tests.

## Wrong suspicions

- That a data file of version 1 can be shorter than its file without damage, because that version read
  zeros past its end. It logged a truncation for every change of size, also upward.
- That a reader's failure on a reused block could be taken for damage. The checkpoint count is read before
  the map and advanced before any reuse, so such a read is always repeated.
- That a version in the queue for erasure could be pinned again. A new pin is at the applied position, or
  at a snapshot that is pinned already.
- That `list_changed_ranges` could miss a write that moves from the buffer to the pool, or one below a
  node that is not cached. It reads the buffer first, and counts such a node as changed.
- That trees of different heights, or a block that one version has in its tree and another outside it,
  confuse the release of blocks.
- That a backup chain brings back truncated data. Each base is limited to the least size since.

## Risks that remain

These are from reading the code, and have no test.

- If the apply thread cannot read an index node twice in a row, everything below it is lost unless a
  replica has it, even if the device recovers. For a root that is the whole file. An outage that also
  fails writes stops the server before a checkpoint records the loss.
- If another program fills the disk and the store then uses its reserve, writes are refused until the
  file system has 32 MiB free again, however many scattered blocks are free in the pool.
- A standby cannot refuse what its primary has accepted, so one with a smaller disk can still stall.
- A group takes its epochs from etcd and starts each at index 0. If all members and etcd are rolled back
  together, positions repeat. The next backup must then be a full one.
