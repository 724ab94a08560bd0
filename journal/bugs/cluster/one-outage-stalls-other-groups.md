# One group's outage stalls the others (8.8)

Known from earlier work, and reproduced by an independent model tester of clusters. A client cannot tell a group that is down from one that serves others behind a
partition, and in the second case each of three waits upheld a guarantee. One of them could get that guarantee elsewhere.

## A mount's opens wait for the root group (open)

The kernel checks the search permission of each directory of a path, `/` included, with a GETATTR. Behind a partition, another client may have changed that mode.

| Option | Verdict |
|---|---|
| Log a copy of those directories in each group below them, under that group's directory lease, with a two-phase `chmod` | Not built. It is a new protocol, and `stat` of `/` would be stale. |
| A long lease on those directories | A stopped mount would block each new name in `/` for 90 s. |
| Answer from the last attributes, and check at the volume's root | A path could leave for a file of the root group after the stale check. |
| Ask a volume's group at each search check | Built in 5e02ca6f, and reverted: see below. Since [9.6](parent-mode-did-not-protect-a-volume.md), such a group allows no search that the root group denies. |

After 0.2 s without the root group's answer, the mount looks up a volume below the directory, by its whole path and as the caller. If that succeeds, it gives the kernel its last
attributes, with no timeout. It does so only for a search check, which it recognizes by the caller's kernel stack, and only if that copy lets everyone search: a stale mode must not deny.
The entries of those directories cannot change, so a LOOKUP needs no check. While one request to the root group is overdue, later ones neither wait nor queue behind it.

The new case failed in two of ten runs on a busy host. There the round trip exceeded 1 ms, so the mount fetched the whole path at once, and the library knew the referral only from `/`, not from
its parent's filehandle. Such a fetch now stops at a referral.

**Why it was reverted.** An independent model tester showed wrong answers with one pause of the root group. The kernel has one copy of a directory's mode for all
callers. A stale reply to one process's search check makes it discard the fresh reply to another call that was already waiting, which the stale copy then
decides: a creation got `EACCES` after a completed `chmod 777`, `access` reported a withdrawn permission, and a new default ACL was absent. The guess that
only the search depends on that copy was wrong. A wait is better than a wrong answer. The first option above never gives the kernel a stale mode, and is left to try.

## A killed program's locks stayed in all groups

Its last write could reach the unreachable group after the next holder's. Now each change of a client that has files in another group has a SET_DEADLINE of at most 5 s, and is repeated if it
misses that. A successor releases 6 s after the proof of death, without the missing FENCE_DEAD.

- 2 s was the first plan. The conversion to the server's clock gives up a tenth of its sample's age, so each write after 18 s of idleness would have been sent twice.
- On a slow link no change would ever arrive in time. A window that grows must be recorded before each step, and an outage would inflate it. So there is one step: after two late
  attempts of a request, the client gives up the window for good. It first marks that in its instance file, through the mapping, which also works after `setuid`.
- That mark is the format version of 0.4.0, whose programs have no window either. A successor of 0.4.0 cannot read the new version, and waits for the lease.

`spec/dead_release.pml` has a counterexample without each of the three safeguards.

## Past its lease deadline in one group, a client waits in all

This stays, as a limit. That group may have granted the lock again, and the lock may guard a file in any other.

**Tests.** `cluster/known_45_root_outage_stops_opens`, `cluster/root_outage_keeps_old_permissions`, `cluster/known_44_one_outage_stalls_other_groups` with and
without `--killed`, and `KilledProgramScenario`.

**Review.** An independent model review confirmed that limit.
