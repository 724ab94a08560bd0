# The store applies a burst at once

## Problem

The store [kept a burst's writes in memory](peaks-of-load.md), up to 192 MiB, and applied them afterwards. That size was fitted to the brief's storm.
When the buffer filled, the apply thread went from no work to batches of 8 MiB at the storm's peak. With 1 MiB in each file, the median handoff of the storm's last 50 ms
[was 11 ms](../../measurements/where-the-time-goes-with-1-mib-files.md#the-slowest-1) in two of three runs, against 1.3 before it. The detector also took the start of a normal day for a burst.

Applying takes 0.3 to 0.5 cores in the storm, and the server has three idle. So the question was how to keep that thread out of the loops' way, not when to run it.
It had a time slice of 0.1 ms, and the loops the default of 3 ms. Linux lets a waking thread preempt one with a longer slice, so that was the wrong way round.

## Options

Commit f7af07b9 has all of them. Full closes of 7 s on one populated store with 1 MiB in each file, on 32 AMD EPYC cores and Linux 6.18, in four rounds with new seeds and a rotating order.
Waits are p99s in the storm, in ms. An asterisk marks a run from which the hypervisor took over 0.6 cores; the others lost at most 0.22.

| Variant | Handoff | Library | Desktops | Durable write | Server memory, MiB |
|---|---|---|---|---|---|
| The burst buffer | 4.24, 4.08, 3.70, 4.12 | 3.26, 3.00, 2.69, 3.21 | 2.88, 2.36, 2.62, 2.75 | 28.3, 3.28, 3.80, 3.54 | 581 to 596 |
| Apply at once | 8.93*, 4.47, 3.84, 3.79 | 3.60*, 2.93, 2.68, 2.80 | 3.54*, 3.15, 3.15, 2.88 | 5.24*, 4.19, 4.06, 3.54 | 370 to 397 |
| **That, with slices of 0.5 ms for loops and 3 ms for the background** | 4.30, 4.00, 3.99, 3.53 | 2.71, 2.72, 2.81, 2.57 | 2.88, 2.75, 2.75, 2.75 | 3.80, 3.41, 3.80, 3.80 | 359 to 395 |
| At once, under `SCHED_IDLE` | 7.04, 5.90, 3.26, 3.89 | 4.64, 4.33, 2.66, 3.28 | 3.54, 3.15, 2.75, 3.15 | 12.6, 8.13, 8.39, 9.44 | 378 to 404 |
| At once, on a CPU without a loop | 3.40, 8.73*, 3.51, 3.65 | 2.91, 3.69*, 2.55, 3.06 | 3.54, 4.19*, 2.88, 3.54 | 4.98, 6.55*, 3.41, 4.98 | 358 to 425 |

## Decision

The third row. It equals the buffer's handoff p99 with 200 MiB less memory, and has no step that a longer storm would meet. It costs about 0.2 server cores in the storm's second, which the buffer only postponed.

- The slices alone lowered the desktops' p99 in all four rounds. **Wrong guess:** they did not lower the loops' total wait for a CPU, which stayed at 0.41 to 0.48 cores, against 0.26 with the buffer.
- `SCHED_IDLE` did lower that wait, to 0.25 to 0.35, but doubled the writes' p99. Presumably a starved thread holds a mutex of the log; that was not traced.
- A CPU of its own needs a spare one, which a server with fewer than ten cores lacks.
- The trial also made `store-write` and `store-writeback` background threads, and gave `store-admit` a short slice. Those parts were not kept, and not timed separately.

**These runs were all on a used store.** On a new one, the removal is a [possible regression](../../measurements/the-close-after-the-speed-work.md#a-possible-regression-on-a-new-store), because writeback then competes for the disk in the storm.

That was [confirmed on a limited disk, and fixed](../../bugs/storage/writeback-delayed-commits-on-a-slow-disk.md) by omitting the copies of large frames during a burst.

The detector of bursts has one other purpose: backups, the scrub and maintenance pause during one.
