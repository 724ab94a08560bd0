# The handoff's tail is CPU scheduling

## Problem

The close's handoff p99 was 43 ms against a target of 10 ms. We had blamed the overload by recalled
desktops and the cost of `send`. But with desktops that took no locks at all, it was still 12 to
25 ms.

## Finding the time

A temporary trace stamped each handoff in the clerk, the server and the holder. One run without
desktop locks, in ms:

| Step | p50 | p99 |
|---|---|---|
| OPEN sent, until the server begins the recall | 0.14 | 3.8 |
| Until the holder has the recall | 0.08 | 0.8 |
| Until the server has the return | 0.13 | 3.4 |
| Until the clerk's record is durable | 1.4 | 22 (3.0 in another run) |
| Until the clerk has the reply | 0.28 | 4.6 |

Every step that needs an event loop had a tail of about one time slice, and the step in a client did
not. Scheduler events confirmed it: in 2 s, loops waited 1.7 s in all behind *other loops* on the same
CPU. There were 11 loops and four busy store threads on 10 cores, and this kernel prefers to wake a
thread on a CPU that is already awake.

## Options

Full close, 10 server cores, 6 for the mount and the batch jobs, 16 for other clients. The variants of
each table ran in turn, six times; every run's p99 is listed, in ms. Commit `8d26247` has switches for
the placement, the pacing and the time slices.

| Variant | p99 | Median |
|---|---|---|
| 10 loops, as before | 36, 55, 34, 37, 125, 57 | 46 |
| 8 loops | 22, 29, 195, 21, 40, 23 | 26 |
| 8 loops, paced bulk replies | 14, 16, 29, 16, 22, 12 | 16 |
| The same with mimalloc | 11, 14, 53, 14, 17, 22 | 15 |
| The same with a 100 us time slice | 11, 11, 12, 58, 24, 13 | 13 |
| **8 loops, paced, mimalloc, each loop on its own CPU** | 11, 14, 5.4, 5.7, 15, 4.0 | **8.6** |
| 10 loops, paced, mimalloc | 19, 15, 13, 14, 27, 17 | 16 |

We wanted to keep a loop on every core, for throughput. On another machine, with pacing and mimalloc:

| Variant | p99 | Median |
|---|---|---|
| 10 loops on their own CPUs, the Unix socket's loop anywhere | 135, 21, 339, 346, 273, 324 | 298 |
| The same with short time slices for that loop and the mount | 42, 20, 223, 209, 401, 466 | 216 |
| 8 loops on their own CPUs, the Unix socket's loop anywhere | 9.0, 12, 14, 17, 20, 31 | 15 |
| All 9 on their own CPUs, short time slice for the mount | 6.1, 5.3, 13, 14, 11, 32 | 12 |

A loop without a CPU starves among fixed ones, and the mount's waits with it. That is probably why
pinning had looked useless in [write-priority.md](../storage/write-priority.md), where 13 loops had 12 cores.

## Decision

- **Disjoint CPU shares.** Loop `i` of `n` gets every `n`-th available CPU. That is pinning when CPUs
  are scarce, and leaves a choice when they are not, so several servers with few loops each do not
  all take the first cores. With more loops than CPUs nothing is restricted.
- **A fifth of the cores, and at least two, get no TCP loop** (from 8 cores on). This costs peak lock
  throughput; [Performance](../../../docs/performance.md) has both figures.
- **Pacing.** For 3 ms after a loop has sent a callback, it pauses its bulk replies for four times as
  long as they took. Recalled desktops get about 31,000 locks/s during the second of the storm. They
  were seconds behind already, and the idle time goes to the clients' cores too. Factors of 10 to 16
  were no better.
- **mimalloc** for the server and the mount. Its gain in the p99 is within the noise above, and lock
  throughput did not change (386,000 and 389,000 pairs/s). It stays because glibc's allocator, with
  its `mprotect` calls and arena locks, was about a third of the profile of the mount's leader thread,
  and because it replaces two `mallopt` settings. It costs about 6 MiB.

## What pacing would have broken

- **A stock client's return.** Linux sends each lock in its own request, and each reply would have
  waited a turn in the bulk queue. Replies to a client that is working on a recalled file are now
  never bulk. With the library changed to send one operation per request, the p99 was 487 and 622 ms
  without that rule, and 173 and 408 ms with it (a noisy machine). Five more round trips per handoff
  overload this machine either way.
- **A client that only locks, slowly.** Eight immediate replies made it bulk for good. A pause of
  100 ms now ends that. Not measured: the workload has no such client.

## Without gain

- A short time slice for the mount: 5.8, 5.8, 13, 10, 10 and 24 ms with it, and 6.0, 16, 20, 5.6, 6.8
  and 19 ms without. Both follow the hypervisor: every run in which it took less than one core at its
  peak was under 7 ms.
- 12 server cores and 4 for the mount: 38, 7.3, 22, 11, 24 and 13 ms.
- Delaying an unlock until the next lock would halve the desktops' messages. It was not built: another
  client's non-blocking request would be denied after the unlock had returned.

The timer queue's purge scanned all timers under a mutex that each recall takes, and appeared as
waits of over 1 ms in `begin_recall`. It is incremental now. Its own gain was not measured.

## Wrong guess about measuring

Jobs at idle priority on other programs' cores are not harmless here. Three emulators and a compiler
on the clients' cores took the p99 of unchanged code from 45 ms to 1.5 s.

## The lock rate was measuring the clients' wake-ups

On loopback the server's `send` wakes the client's virtual CPU, which is 36% of its profile. The echo
rate from which the target of ten times NFS-Ganesha was derived had clients that never slept. Wire
clients can now poll for their replies. With no change to the server, that gave 386,000 lock pairs/s
against 210,000, and an echo rate of 930,000 against 558,000 (one run each). It is a better model of
remote clients, not a gain, and both are reported.

## Sequel

The fixed CPU shares made each loop depend on one core: see [loop-takeover.md](loop-takeover.md).

[transport-scheduling.md](transport-scheduling.md) remeasures these heuristics with range delegations.
