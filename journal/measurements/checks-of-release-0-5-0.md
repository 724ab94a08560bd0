# The checks of release 0.5.0 (10.4)

All ran at d76fb8c7 on Linux 7.3, on three cores of a machine with a load average of 60 to 380. Each had its own namespaces, and all but the
original fault scripts had their stores on a tmpfs. The figures are from that run. These were repeated after further fixes, with the same verdicts:

| At | Repeated |
|---|---|
| aa15c5e5 | All outside suites, the original fault scripts, both upgrades of a group, and that of one server by SIGKILL |
| dc3a1b13 | pjdfstest, `fsx`, and the upgrade of a group with its standbys first. No write for at most 108 ms. |

## Outside suites

| Suite | Result | Against 0.4.0 |
|---|---|---|
| pjdfstest 85a8aea, on a mount | 8,798 of 8,798 | The same |
| `fsx`, without mappings | 100,000 operations, with `copy_file_range` | |
| `fsx`, with `-o shared_mappings` | 100,000 operations | The same |
| pynfs cd47018, `all` | 173 of 184 | The same tests |
| With `--delegate-to-all-clients` | 181 of 184 | The same tests |
| `reboot` | 2 of 11 | The same tests |
| With `--server-wide-grace` | 11 of 11 | The same |
| `all` with `--minorversion 2` | 186 of 198 | Not run |

`rangefs check` passed on each store afterwards. Minor version 2 adds one failure, EID4, which expects that flag 0x4 of EXCHANGE_ID is
undefined. RFC 7862 defines it. With `--server-wide-grace`, pynfs warned once in each run that grace ended about 70 s after its clients had reclaimed.
Probably the client of an earlier test was still recorded; that was not isolated.

Of the 22 original scripts for faults 12.1 to 14.6, 19 pass. Those of 12.3 and 14.6 use `MAP_SHARED` without the option. That of 14.3 expects
a lock call to wait, which now succeeds. Their five replacement cases in `tests/faults` pass.

## Upgrades

The fixtures of all releases, and of format 5, open whole. The other checks used the real 0.4.0, with its own load generator, library and mounts.

| Upgrade | Load | History |
|---|---|---|
| A group of three, standbys first | 1% of the close for 50 s | 327,855 holds and 10,232 updates, clean. No write for at most 82 ms. |
| The same, the primary first | The same | Clean. No write for at most 85 ms. |
| One server, by SIGKILL in the storm | 2% of the close for 15 s | 220,518 holds and 5,400 updates, clean |
| The same, by SIGTERM | The same | Clean |

- A lock on a mount of 0.4.0 outlasted each group's upgrade, and then excluded a new mount.
- 0.4.0's store, snapshot, full backup and increment each equaled their source tree, by `diff -r`. So did a new increment on its backup.
- 0.4.0 still served a store that 0.5.0 had checked and exported, and refused one that it had served.
- 0.4.0's C and Python examples ran with either library. Its C++ example ran with its own, was refused by the dynamic linker with the new one,
  and ran after a rebuild without a change.
- 0.5.0's library and mount had a clean close against a server of 0.4.0.

A first run of the group proved nothing: the script waited for a line that the generator never prints, so the upgrade began after the load.

## Packages and the manual

`scripts/package` ran in a fresh clone. `apt-get` installed the four packages in an overlay of the root file system, without the checkout.
There the README's example worked, and a close at 5% had a clean history of 641,165 holds. The unit's command ran as its user, but not under
systemd. The commands of acls.md, quotas.md, backup.md and operations.md ran as typed, except `systemctl`, `nfs4_setfacl` and the two CMake builds of rangefs itself.

| Found | Now |
|---|---|
| `create_fixtures.py` failed in its imports, because no test runs it. | Repaired |
| operations.md gave `admin locks` a path that does not start at the root. backup.md retained a snapshot that it had not created. | Corrected |
| delegations.md made all locks of a file wait in grace, and replication.md said that a lock never writes. Both predate reclaim bounds. | Corrected |
| 0.4.0 calls a backup of format 4 "damaged in its header". `remove-quota` prints "quotas: none" while others remain. | Documented |
| `retained_until` was 1 to 5 s after midnight, and moved between calls. A new schedule's first report has a `next` in the past, because it is due at once. | Unchanged |

## Simulation

At 88bd13df, the seeds 71,000,000 to 71,999,999 ran on one server. [One failed](../bugs/state/delayed-resumption-counted-as-a-restart.md), and passes with its fix.
The seeds 81,000,000 to 81,049,999 passed on a group. After the fix, 120,000 further seeds passed on one server, and 6,000 on a group.
