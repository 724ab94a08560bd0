# Scans, and jobs that visit many small files

## Problem

A batch job that locks and reads each record of a desktop's file paid 3.2 round trips a record, and a recall
for most of them. Each lock also cost the desktop 8 credits, so it soon had no ranges either. In `close-scans.toml` the
handoff p99 was 270 to 570 ms and the scans fell 3 s behind. A job that scans 3,000 ledgers of 8 records sent 20 requests
and waited for one log sync for each.

## A window of shared ranges

One compound returns the bytes behind the scan, takes the next window and reads it.

| Question | Choice | Rejected, without being built |
|---|---|---|
| The desktop holds the window's bytes | The server recalls them and waits 60 ms, then grants what is free. | Not waiting: the first request would always bring nothing. Waiting longer: meanwhile the scanner answers no recall in that file, so two scanners could wait for each other. |
| When to ask | When the scan reaches the window's end. | One window earlier: it hides one round trip in 16 to 128 records, but doubles the bytes that the desktop must recall. |
| Size | What lasts 0.1 to 0.4 s, from 16 records to 512 KiB. | A fixed size: a tight loop needs a large window, and 250 records a second a small one. |
| The desktop's credit | Not charged. | One access for each window: a scan of one second would cost 64 credits, and the desktop earns 15. |

| Requests of the scanner for each record | |
|---|---|
| Library, while another client locks a random record after each 16 (`measure_shared_scan`) | 0.009 |
| Mount, while another mount has the file open (`benchmark-mount`) | 0.009 |

In `close-scans.toml --scale 0.05`, the round trips of all clients for each later request, scans and updates together,
fell from 3.8 to 2.6, and range recalls from 2,326 to 1,377. That step also included the record that comes with a lock
and the handoff in the callback's reply, so it is not the window's gain alone.

Mistakes of the first version:

- A window ended only when the client stopped using the file. A client that went on with exclusive locks never got
  ordinary ranges again. Now only local locks keep a window, for at most 4 s.
- It stored only the data of granted bytes, and refused a window beside a write delegation. No seed failed without either
  check, and both were redundant: a later grant lists a hole's changes, and a write delegation leaves no free byte.
- Four other mutations survived 1,500 seeds, because the simulator's files have five records and a scan seldom reaches a
  second window. They have directed tests. The client's own write overtaking the window's read survived 6,000 seeds, and has no test.

## The record with its lock

An advisory lock does not stop an unlocked write, so a record that is read with the lock can be stale when the program asks for it.

| Option | Result |
|---|---|
| An exclusive range of the one record | Not built. It also saves the unlock, but the server no longer sees the lock: `F_SETLK` would wait for a stopped mount, and `admin locks` would not list it. |
| A lease of 200 ms, which ends with the lock | Chosen. Only a write into another client's lock waits. |

A lock, read and unlock at the server is 2 requests instead of 3, and takes 73 µs against 66 µs for `lock_and_read`, on a busy host.
The operation returns nothing if the data is on the disk, so that it never delays the lock.

## Small files

| Change | Effect for each file |
|---|---|
| The first lock or read at offset 0 of a small file fetches all of it | With the next row: 20.3 to 5.1 requests for a read-only scan, 7.2 to 4.1 under a delegation |
| FREE_STATEID waits for the file's next lock, so that CLOSE usually replaces it | One request less after a server lock. A reused owner ID then named the old process in a local lock, so the fast path is off meanwhile. |
| Recovery record entries are logged ahead of a client that opens files in the order of their IDs | 1.0 to 0.2 syncs. After the first 32 files, an open finds its entry durable. Any other order gains nothing. |
| A thread that syncs after each write gets stable writes | No COMMIT |

An entry for a whole directory would serve any order. But after a crash every file in it would wait for an absent
client, and the close's mount would have such an entry for every directory.

Three alternating runs on an idle 32-core virtual machine, 3,000 files, in seconds. The new figures include the
OPEN that is sent with the lookup and the mount's single thread.

| | 1838a70 | f0daf83 | Gain of the median | Null FUSE file system | Local disk |
|---|---|---|---|---|---|
| Scan, read-only | 4.95, 4.99, 6.16 | 3.14, 3.21, 3.39 | 1.6x | 5.9 | 0.08 |
| Scan, read-write | 3.45, 4.02, 4.72 | 2.60, 2.83, 2.63 | 1.5x | 6.1 | 0.08 |
| Post | 2.70, 2.93, 3.18 | 2.24, 2.57, 2.31 | 1.3x | 1.6 | 0.72 |

**The target of 3x is missed.** Single runs on a fully loaded host had suggested more than that: 11.4, 7.3 and 7.6 s fell to 1.7, 1.6
and 2.2 s. There no core sleeps, so a FUSE request is cheap and a sync is slow. On the idle host a FUSE request that needs no server
takes 23 µs (0.89 s for the 38,400 of the large scan), probably mostly to wake its caller. A scanned file has about 29, so the floor is 2.0 s
without any server, above the target of 1.7 s. A post's 9 requests and the local disk's sync add up to 1.3 s, against a target of 1.0 s.

## The close with scans

Full size at f0daf83, with the server on 10 cores and the mount and its jobs on 4. p99 in ms, for the storm's second and
the rest of the close. Every history passed.

| Stolen cores | Handoff | Desktops | Desktops on scanned files | Scan |
|---|---|---|---|---|
| 0.4, just after populating | 161 | 33 | 105; 3.3 | 403; 260 |
| 5.5 | 215 | 88 | 151; 9.4 | 705; 453 |
| 0.2 | 53 | 23 | 42; 4.1 | 193; 151 |
| Target | 10 | 10 | | 50 |

**All three targets are missed.** The scans fall behind only in the storm, where they reach 9,000 to 11,700 of 15,000 records a second, and
catch up within the next two seconds. Each record is still three FUSE requests, which no window removes, and the storm adds its own
to the same thread. The server was behind too: durable writes had a p99 of 28 to 88 ms in that second. A profile of the mount's thread at a
smaller scale was flat: 44% in the kernel, and no function of ours above 1.3%. Freeing a window's blocks behind the scan
was meant to save page faults there; it was not measured by itself.
