# Bulk tools through the mount

## Problem

`cp -a` of 40,000 small files took 159 s through the mount and 4 s on the local disk. That run was on a
loaded machine, and the first guess was the load. A quiet run gave 2.5-3.6 ms for each file, so it was not.

## Where the time goes

For each 4 KiB file, from the FUSE debug log and the server's counters:

| Tool | FUSE requests | Round trips | Log syncs | Syncs that the tool waits for |
|---|---|---|---|---|
| `cp -a` | 9 | 9 | 5 | Create, 2 attribute changes |
| `tar -x` | 9.4 | 9.4 | 6.4 | Create, 3 attribute changes |
| `rsync -a` | 22 | 19 | 9 | Create, open, rename, 3 attribute changes |
| `tar -c` | 9.4 | 6.7 | 2 | The recovery record of the open |
| `ls -l` | 3 | 1 | 0 | |

A sync took about 200 us. A round trip without one took 150-250 us across cores, and 35 us with the caller,
the mount and the server on one core: it is four thread wakeups on idle virtual CPUs.

## Experiments

2,000 files, two runs on each of four 8-core virtual machines, medians of the seven or eight runs that
finished, in us for each file. One machine was two to three times slower than the others.

| Change | `cp -a` | `tar -c` |
|---|---|---|
| None | 3,070 | 1,730 |
| A sync that no reply waits for is delayed by 2 ms | 2,860 | 1,470 |
| The mount polls for the next request for 1 ms instead of 200 us | 2,340 | 1,210 |
| The library's thread polls for 300 us before it sleeps | 2,310 | 1,100 |
| The server's loop polls for 300 us before it sleeps | 2,120 | 1,230 |
| All three kinds of polling | 1,700 | 770 |
| Those, and the delayed sync | 1,680 | 710 |

The delayed sync looked like the obvious gain: it removes two of `cp`'s five syncs. It won three of eight pairs
for `cp -a`, probably because those syncs overlap the tool's next calls.

## Kept

- For a lone caller, the thread that already polls `/dev/fuse` also reads the server's replies, for up to
  1 ms while a call is in flight. That replaces the two kinds of polling in the mount with one thread.
- Attribute changes are asynchronous, so that thread is not handed off for them.
- `ls -l` looks each name up again for `getxattr`, and tar for `open`. The listing now answers repeats within
  1 ms. By itself that took `ls -l` from 205 us to 78-97 us for each file.

Together, 40,000 files, in seconds, the old and new code in turn on each of three machines:

| Tool | Before | After |
|---|---|---|
| `ls -lR` | 11.8, 8.2, 14.3 | 4.5, 3.3, 4.7 |
| `cp -a` | 164, 112, 207 | 115, 98, 103 |
| `rsync -a` | 223, 332, 300 | 169, 232, 177 |
| `rsync -a`, nothing to copy | 8.2, 10.4, 10.1 | 6.7, 7.9, 6.8 |
| `tar -x` | 193, 153, not finished | 150, 92, 219 |
| `tar -c` | 86, 53, 100 | 96, 41, 201 |

`tar -c` shows no gain. In its 201 s run the server's syncs took 660 us each, against 190 us in the 41 s run.

## Not done

| Idea | Gain | Why not |
|---|---|---|
| Polling in the server's loop | About 25%, above | It takes a core from the other loops during a close, and was not measured there. |
| Write attribute changes behind, under a delegation | Two or three syncs of each file | NFS has no unstable SETATTR. Other clients would not see the change, and a resend after a crash would need ordering against writes, renames and the recall. |
| No wait for the record of a read-only open | The only awaited sync of `tar -c` | A crash could lose the open, and the client could not tell that from a revocation. |

## The kernel client

It needs fewer round trips than the mount (6.9 against 9 for `cp -a`, 13.8 against 19 for rsync), because it
caches names and attributes. It could be run only under emulation, so its times say nothing about the server,
and knfsd, whose server would be emulated too, was not compared.

The first attempt ran at 10 files/s. A trace of the server's socket showed each WRITE arriving in two parts
42 ms apart, which points at Nagle's algorithm in the port forwarder between guest and host. QEMU's plain
user-mode network gave about 30 files/s. The guests were stopped for 112 s during `cp -a`, `tar -c` and
`tar -x`, which is subtracted in the manual.

## Second round: three times faster was the goal, and was missed

The kernel now checks permissions, which by itself made things worse: 13 requests for each file of `cp -a` instead of
9, and 51 for a SQLite commit instead of 28. The machine was too busy to time each step, so these are counts:

| Change | Effect |
|---|---|
| Directory leases (`directory-leases.md`) | No request for a path's directories, or for the negative lookup in a new directory |
| Attribute changes are acknowledged when visible | `cp -a` waits for one sync instead of three, and SQLite as root for five instead of six |
| The store syncs only for a waiter | 6 syncs for a commit instead of 11 to 15 |
| An open's attributes stay cached under its delegation | No request for the `fstat` after a creation |
| No size check while the delegations are unchanged | No request for a lock after a write |

The attribute change needed no new operation. The server applies a SETATTR at once and delays only its reply, so the
mount sends a GETATTR behind it and answers the program when that shows the new values. The SETATTR stays an ordinary
call, which the library repeats after a crash. It is used only under a delegation, so that no other client's change
can come between, and `fsync` and the calls that a repeat could undo wait for it. A time of "now" and set-ID bits
cannot be checked or repeated in this way, and take the old path.

On an idle machine a commit now takes 4.0 ms and a copied file 1.3 ms. A FUSE file system that does nothing takes
3.1 ms and 0.63 ms, with a blocking loop: a commit is 42 FUSE requests and a file 9. On a machine with twice as many
runnable threads as cores, a commit was slower than in 0.1.0, 10 to 12 ms against 7.5. Its `fdatasync` took 750 us
instead of 440, probably because an eager sync used to overlap the calls before it.

Those idle figures precede the removal of cached file entries, which added three requests to a commit. The final code
was timed against 0.1.0 only on the busy machine, in turn, in seconds. The third column adds 500 us of polling to the
server's loop, which was not kept: the loop was being rewritten, and the close was not measured with it.

| Workload | 0.1.0 | Now | With polling |
|---|---|---|---|
| 200 SQLite commits | 5.5, 2.1, 2.1 | 3.3, 1.9, 1.5 | 2.7, 1.5, 1.4 |
| `cp -a` of 1,000 files | 4.7, 4.1, 4.7 | 6.6, 3.4, 2.1 | 4.1, 1.8, 1.7 |

| Not built | Why |
|---|---|
| Acknowledge a write before the server has it | It would save 10 round trips a commit. But a reader no longer recalls the delegation, and could miss a write that has returned. |
| Acknowledge a removal before it is stable | After a crash, another client could find SQLite's journal again and roll back a committed transaction. |
| Acknowledge a creation before it is stable | The filehandle would not survive a crash. |
