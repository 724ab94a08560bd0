# The heap reserve

## Problem

In a profile of one full storm on 32 virtual AMD EPYC cores, page faults of the heap took 0.5 of the event loops' 6.3
cores, nearly all in clearing pages. In the next run they took 0.06. The likely difference is whether the hypervisor
had backed those pages: the guest reports its free memory to the host. The slow run had a handoff p99 of 45 ms, and
0.19 core of spinning for the log's mutex. Whether the faults were under that mutex was not traced.

The heap grows by about a third in the storm's second, and a real server meets that once a month with no warm free memory.

## Options

| Option | Verdict |
|---|---|
| A fixed, prefaulted arena | Every small server would have the largest one's memory. Not built. |
| Huge pages for the whole heap | A loop then clears 2 MiB in one fault, and may compact memory first. Measured below. |
| A reserve in mimalloc | Its free pages belong to segments of single threads, so another thread cannot prepare them. Not built. |
| **jemalloc with one arena, and a thread that keeps free pages resident** | Built. |

The thread allocates the reserve in aligned blocks of 2 MiB, asks for huge pages, touches them and frees them. The
allocator returns resident blocks first, so the thread needs no record of earlier passes. It refills during a storm only
when three quarters are used, because on five cores the faults would take the loops' time on any thread.

## Measurements

The host's speed varies by 15% between runs. The time in `send` and `recv` does not depend on these changes, so the
table divides by it. Each figure is one storm at 0.3 of the size, on three Intel cores.

| Data | Variant | Loops' time / time in `send` and `recv` | Page faults, % of the loops | Allocator, % |
|---|---|---|---|---|
| Disk | mimalloc | 3.00, 3.01 | 1.3, 1.4 | 7.9, 7.5 |
| Disk | **jemalloc with the reserve** | 2.94, 2.84 | 0.03, 0.1 | 4.2, 3.9 |
| Memory | mimalloc | 3.08, 3.13, 3.16 | 1.3 to 1.4 | 7.3 to 7.8 |
| Memory | **jemalloc with the reserve** | 3.02, 3.08, 3.10, 3.07, 3.00 | 0.1 | 3.8 to 4.3 |

Some of what the allocator saves returns as a cache miss at the block's first use. Earlier single runs compared user
time with `send`: 2.04 for mimalloc, 2.01 with its huge pages, 1.95 for tcmalloc and 1.89 for jemalloc with huge pages.
With the last, the full close on five AMD cores had a p99 of 68 ms, against 122 ms (one run each).

One arena has shared mutexes where mimalloc has none. The loops' time in futex calls did not rise. With the data in memory, the handoff p99
was 0.9, 1.5 and 3.4 ms, against 1.7, 2.3 and 1.9 ms. On a disk that others used it was 13 and 21 ms, against 8 and 18 ms.

## Cost

Up to 64 MiB, and as much again before free memory is returned. The limit was 128 MiB until the store got its own burst
buffers. With both, the server's peak in the full close rose from about 300 MiB to between 350 and 510 MiB.
