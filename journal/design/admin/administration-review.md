# Review of administration, backup and restore

A model that had written none of it read all of `src/admin` and `src/transfer` at 1566de1, and followed the manual on running
processes.

## Defects

Each has a test that failed before its fix. As in [backups-that-restore.md](../backup/backups-that-restore.md), none was in a format or an
algorithm: all were at the edge of a command.

| Defect | Found by | Test |
|---|---|---|
| `restore --path "$UNSET"` restored all 40,000 files, and `--to "$UNSET"` overwrote the current file. Both exited with status 0. | Reading | `RefusesAnEmptyPath` |
| After a server had started on an empty disk, the nightly job replaced the last backup of the lost store. | Reading | `NeverReplacesTheBackupOfAnotherStore` |
| JSON turned the bytes of a Latin-1 path into U+FFFD. `restore --snapshot` did not find the file, and `--to` created another name. | Reading | `KeepsTheBytesOfNamesThatAreNotUtf8` |
| A recall of 6 ms, followed by a wait for the lock, counted as a handoff of 1.0 s. | The page | `AHandoffWaitEndsWhenItsRequestQueuesForTheLock` |
| The page rounded offsets above 2^53. | Reading | `test_page_shows_an_offset_that_a_double_would_round` |

Not changed: a backup that is killed leaves its `.partial` file, and `export` stops a file at its first damaged block, and says so.
A wait between two programs under one delegation is listed while it lasts, but is in no histogram.

## What held

- A throwaway script made random writes, truncations, holes, links, renames and mode changes through a mount of a group. After each
  batch it took a snapshot and an increment from a random member, sometimes switched over, and restored a random earlier state from
  the snapshot, from the chain, or as a whole store. All 180 restores matched.
- In Chromium at 1280 and 390 px, the page named the holder of a lock on another mount, of one on the same mount, and a stopped mount.
  Its commands ended the two waits on which they were tried, and the revoked program got `EIO`.
- A restore that was interrupted with 5,852 files locked delayed the next lock for 1 s, until its death was proven.
- The four packages installed into an overlay of Debian 12 without the checkout. The manual's close passed there, and the server ran
  with the shipped configuration. The unit was not started, since that system had no running systemd.
- A project that follows the FetchContent recipe builds only the library.

## Gaps in the checks

| Gap | Now |
|---|---|
| `client_commit_before_close` was undetected | An existing test fails without it. The mutation had only been run against the simulator. |
| `window_own_write_overtakes_read` was undetected | The test proxy reverses two replies. |
| The simulator accepted `EROFS` at any time after a read-only rule | Only if a connection with that rule refused a request during the call. 1,500 schedules had 20,312 such errors, and no other. |
| Nothing showed that `require_tls` protects the member list | A test asks each member in cleartext, and fails if the condition is removed. |
| pynfs had not run on this version | At 1566de1 it gives the table in docs/protocol.md, test for test. |

The promise check has two new faults for quorum commit: the primary loses its disk, or all members are killed, while one standby
lacks acknowledged writes. They follow the shuffled faults, so that earlier seeds keep their order. A build that elects the
shortest log fails them with 172 and 189 lost writes.
