# Baseline

Commit `02c81de` is the first at which the close was measured at full size: 3,000 desktop processes
at 200 locks/s, 40,000 sparse files of 50 MiB, 150,000 held locks, 400 clerks, 60 batch jobs on the
mount, 20,000 recalls within 1 s, and a 90 s lease. Later measurements compare against it.

The machine is an otherwise idle virtual machine with 32 AMD EPYC cores. Each row is one run of
`rangefs-load run workloads/close.toml --set duration_seconds=10`, with no violation in its history.

| Server / client cores | p50 handoff | p99 handoff | p99, library only | Server locks/s (300,000 offered) | Bystander p99, quiet / storm |
|---|---|---|---|---|---|
| 32 shared | 266 ms | 6.4 s | 1.9 s | 153,000 | 101 ms / 6.2 s |
| 12 / 20 | 89 ms | 6.3 s | 2.6 s | 152,000 | 40 ms / 5.6 s |
| 12 / 20, under `perf` | 81 ms | 6.1 s | 0.82 s | 137,000 | 33 ms / 4.0 s |
| 16 / 16 | 152 ms | 2.9 s | 1.1 s | 133,000 | 46 ms / 4.6 s |
| 12 / 20, desktops at 20 locks/s | 119 ms | 5.2 s | 2.0 s | 26,000 (all) | 8.9 ms / 5.1 s |

With 460 wire-level clients and 8 server cores (commit `12e7475`, one run each), rangefs did 164,000
lock pairs/s against NFS-Ganesha's 48,800, and 37,100 durable updates/s against 9,000.

## What the runs showed

- The last row has a tenth of the lock traffic and half of the machine idle, yet the same tail. So
  the first problem is not CPU: durable writes stall for seconds (p99 2.7 s), and an OPEN waits for
  the same log.
- Files requested through the mount wait 5 s at the median.
- Waking a process on an idle virtual CPU is the dominant CPU cost. It is 31% of the server's
  profile. A TCP echo server on 8 cores does 371,000 round trips/s with sleeping clients and 773,000
  with polling clients. The desktops' 588,000 timer wake-ups per second alone take 16 to 24 cores.

## Against the final code

The load generator changed after the baseline (bursts of ten locks, a first record in every file, 100
slower bystanders, separate cores for the mount). So the later generator was built against the
baseline's server and library, and the two ran alternately, three times each, with 10 server cores, 4
mount cores and 18 client cores. Medians, with ranges:

| | `02c81de` | `97535c4` |
|---|---|---|
| Handoff p50 | 27 ms (22 to 28) | 5.0 ms (4.6 to 6.3) |
| Handoff p99 | 6,375 ms (5,881 to 6,410) | 43 ms (29 to 45) |
| Handoff p99, library only | 66 ms (65 to 84) | 20 ms (19 to 30) |
| Last responsive file handed over | 8.3 s (7.8 to 8.8) | 1.01 s (1.01 to 1.07) |
| Bystander p99 in the storm | 453 ms (419 to 503) | 59 ms (55 to 105) |
| Durable write p99 in the storm | 61 ms (57 to 63) | 19 ms (16 to 23) |
| Desktops' server locks/s | 129,000 (129,000 to 136,000) | 123,000 (118,000 to 125,000) |
| Server memory | 141 MiB (135 to 141) | 162 MiB (161 to 164) |

The baseline's library figure fell from seconds to 66 ms with no change to it: writing a first record
creates the data files before the close, and the bursts free the CPUs. The headline gain is the mount's.

## After the scheduling work

The generator and library of `2e93760`, against each server and mount; `7404ba6` with its own generator.
10, 6 and 16 cores, in turn, three runs each. Handoff p99 in ms, with the hypervisor's peak in cores:

| `02c81de` | `7404ba6` | `2e93760` |
|---|---|---|
| 5,372 (0.9) | 47 (2.6) | 16 (1.9) |
| 6,106 (1.1) | 52 (3.5) | 210 (8.6) |
| 4,993 (0.0) | 49 (0.8) | 9.4 (1.4) |

We cannot tell from these whether fixed CPU shares make a heavily descheduled virtual CPU worse than it
would be otherwise. It is plausible, since a loop cannot leave that CPU.
