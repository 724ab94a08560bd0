# A backup that reports success restores

Version 0.2.0 verified every byte of a backup, and still had six ways to exit with status 0 and leave
the user without the data. None was in the format: each was at the edge of a command. Each now has a test
that fails with the 0.2.0 program.

| What happened | Cause | Rule now |
|---|---|---|
| `sunday`, `monday --base sunday`, `sunday --base monday`: nothing restores | Only the direct base was protected | `select_base` follows the whole chain |
| One failed writeback: a damaged file replaces the good one | The result of `sync_file_range` was ignored, and the kernel reports the error once, so `fsync` succeeded | One `[[nodiscard]]` wrapper for all three callers |
| `ln -f january current`, then a restore: `january` gets December's data | Every existing name was rewritten in place | In place only if it is the same file, or if all its links are being restored |
| A restore from a snapshot leaves a damaged block | Unchanged blocks were skipped unread | The current file is verified first; damage in the source is a problem |
| A volume of another group is left out | It was a note | A problem, unless `--skip-volumes` |
| One damaged block prevents every backup | Any read error ended it | The block becomes a lost range, and the status is 1 |

## Chains

A header had only its base's ID, so a chain could be followed only by searching a directory. Options:

- Record all ancestors in each header. It answers "is this file an ancestor", but not "does the
  ancestor still exist", and it grows with the chain.
- Require the whole chain to be present. Users who compress or move older backups would get a full
  backup of 2 TB every other night.
- Record the base's path and the position of the chain's full backup. Chosen. A different file at that
  path is proof that the chain is broken. An absent file proves nothing, and then the two positions
  tell whether the file about to be replaced could belong to the chain. If so, the backup is full.

The second form of the fault needs no cycle: Sunday's full backup is replaced, Monday's job does not run,
and Tuesday's increment continues last week's Monday. The random rotation test covers both.

Not detected: a flipped bit in a base. Reading 2 TB for each increment would remove its purpose.

## Damage

A backup with a lost range must not replace an older file, which may have the only intact copy of that
block. It also cannot be a base: if a replica later repairs the block, its change position stays, and no
increment would ever include it. The kind of the last frame records the loss, so that costs one read.

Losing each file of the data directory together with damage to another found one wrong answer: without
`log.mark`, damage to the last frame passed for a torn write, and an acknowledged write vanished. Refusing
to start without the mark would turn a harmless loss into an outage. A second copy, written without a
sync, costs one `pwrite` for each mark.
