# Taking the log's sync out of the handoff

**Problem.** No lock may be granted before a durable record names its file, or a restart could grant the same bytes to
someone else. So every handoff waited for a sync, behind the storm's 35,000 writes a second, and any stall of the log was in
its tail. Through the mount, the sync and the recall were serial. In a group the sync is a round trip to a standby.

## The most that it can gain

`b4b0fd2` simply skips the wait, which is unsafe. Full closes with 256 KiB files, alternating, in ms:

| Wait | Stolen cores | Handoff p50 | p99 | Library | Mount | Desktops' p99 |
|---|---|---|---|---|---|---|
| Yes | 6.5 | 67 | 220 | 216 | 232 | 168 |
| No | 1.6 | 5.9 | 72 | 71 | 78 | 42 |
| Yes | 0.3 | 1.55 | 4.4 | 3.2 | 6.4 | 2.5 |
| No | 1.6 | 1.26 | 5.5 | 4.0 | 7.6 | 3.9 |
| Yes | 1.2 | 2.13 | 9.6 | 6.8 | 13.7 | 4.2 |
| No | 0.5 | 1.00 | 3.4 | 2.5 | 6.6 | 2.8 |

I had believed that the median of 1.5 to 2 ms *was* the sync. It is about a third of it, and the rest is queueing for
processors. Still, the target is 5 ms, and the good runs were on both sides of it.

## Options

| Option | Why not |
|---|---|
| Log the entries ahead | The clerks' files are not predictable. |
| A record "this client may have state on any file" | After a crash in the close, all 40,000 files wait for all 460 visitors. The mount dies with the server's machine, so a failover would stop the firm for 90 s. |
| That, and an exact list in a mapped file, trusted if the boot ID is unchanged | Exact after a process crash only. It does nothing for a group, and adds a file that no simulated disk covers. |
| The callback names the visitor, and the desktop reports it at its reclaim | A protocol change, and the mount's open has no callback. |
| **The wildcard record, narrowed by what the desktop reclaims** | Chosen. |

The last one came from the fourth: the desktop already is a witness. Once it has answered a recall, it never reclaims the whole
file. So a reclaimed delegation proves that nobody else has a lock there, and no message changes. A file with two entries needs
no witness either, if the server lets only the *second* user of a file skip the wait. What remains after a crash are the
handoffs that were in flight, files whose one user had no delegation, and files of desktops that do not return.

## What it takes

- **The file must look the same after a crash.** The holder's entry, every earlier user's erasure and the last change of mode must be
  durable, and the holder must not be dormant. Otherwise the open waits as before.
- **A second crash.** Reclaims and revocations change which files have one entry, so a restart logs the list. Logging a file only when
  its entry goes would have needed a hook in each of the places that erase a record, some of them under the registry's mutex. The list is
  20 bytes a file, and needs no sync: whatever could outdate it follows it in the log.
- **An open without a lock.** The mount's open recalls nothing, so the desktop reclaims the delegation and the file leaves grace.
  Until the visitors are back, it therefore keeps the permissions of the restart for their reclaims, is not deleted as an orphan,
  and refuses share reservations. handoff-in-the-reply.md had rejected an early answer to OPEN for these cases.
- **A reclaimed open proves nothing.** It looked as if a file could stop waiting once one visitor had reclaimed it. But a client may
  reclaim a file that it still meant to open again after a revocation, while the real visitor is absent.

A client's first handoff still waits, for its wildcard record. That is 400 of 20,000, at the start of the storm.

An independent review found two faults in the first version. A visitor could get a delegation before its entry was durable, if the
desktop had downgraded its open during a stall of the disk. And a clerk without open files sent no probes, so after a failover the
covered files would have waited 30 s for it. It now probes for 3 s after its last call, and 0.2.0 clients get no wildcard records.

## 3,839 of 4,000 files waited for one client

That was a switchover on real machines, during an audit that visits every file and closes it again. One auditor exited in the
outage and never returned. I had counted "files whose one user had no delegation" as few. But every file is in that state from its visitor's close
until its new delegation, so a close whose clerks use one file at a time has thousands, and a mount that dies with the primary
would have blocked them for 90 s. No check noticed, because nothing was unsafe.

The last visitor's close now logs a mark in the holder's record, and a new delegation erases it. A marked file is not covered,
so the erasure must be durable before the next open may skip its wait. The cost is two small log entries for each visited file, which
no reply waits for.

## Checks

`spec/recovery.pml` has 184,582 states, and fails without each of six safeguards. The simulator now answers 30% of these opens with a
stalled disk and one or two power losses. It found no fault in 9,800 schedules with 6,573 such opens. Within 2,500 seeds it
detects only four of the ten mutations, since its files rarely have exactly two users. The other six have scripted tests.
