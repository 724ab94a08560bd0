# Where a failover in the full storm spends its time

`scripts/benchmark-group --directory /dev/shm` on 32 quiet cores of an AMD EPYC virtual machine: 12 for the three members, 2 for the mount and 18 for the
other clients. The fault falls 0.5 s into the storm. Cells are in milliseconds.

## Before

Medians of three runs of 553196e9:

| Fault | Handoff p99 | The library's handoffs | Desktops' p99 | No write for |
|---|---|---|---|---|
| Switchover | 729 | 455 | 604 | 66 to 88 |
| Primary killed | 671 | 357 | 453 | 47 to 77 |
| Primary paused | 1,161 | 746 | 906 | 442 to 460 |
| Primary and its mount paused | | | 840 to 1,880 | |

The takeover was fast, so the guess was that the reclaim of 40,000 files saturates the successor, and that it must become lazy.

## The timeline

A wrapper of that script sampled `/proc/stat` and the successor's metrics. A killed primary, in ac32283b:

| After the kill, ms | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 500 |
|---|---|---|---|---|---|---|---|---|
| Sessions | 0 | 900 | 1,800 | 2,700 | 3,300 | 3,500 | 3,500 | 3,500 |
| Files in grace | 40,000 | 39,600 | 36,400 | 32,100 | 24,600 | 7,000 | 600 | 400 |
| Range grants | 0 | 0 | 0 | 0 | 200 | 1,500 | 3,400 | 10,900 |
| Busy cores of the members' 12 | 3 | 5 | 4 | 5 | 6 | 10 | 11 | 11 |
| Of the clients' 18 | 9 | 14 | 6 | 4 | 4 | 9 | 13 | 15 |

The guess was wrong. For 200 ms most cores of both sides were idle, and sessions were created at a constant 18,000 a second: a mutex.
The election took 4 ms, and the successor served after 46 to 51. [reclaim-latency.md](../design/state/reclaim-latency.md) has the changes.

## Each change

Cells have the handoff p99, that of the library and the desktops' p99 of single runs. The last three rows are of one benchmark, in which the
hypervisor took time from the guest. It disturbed the two runs with an asterisk even before their fault.

| Build | Switchover | Primary killed | Primary paused |
|---|---|---|---|
| ac32283b | 614, 400, 503; 786, 416, 570 | 669, 359, 453; 630, 372, 487 | 984, 747, 872; 985, 749, 872 |
| A short registry mutex, and a faster listing of the records | 1,127, 488, 738* | 556, 250, 336 | 1,086, 623, 772 |
| And ranges requested at once | 630, 331, 352 | 1,192, 361, 436* | 997, 642, 671 |
| And caches kept beside an unanswered write | 696, 391, 386; 514, 342, 336 | 437, 240, 210; 350, 210, 159 | 1,032, 651, 638; 874, 602, 604 |

The listing's own gain is in the time from the election to serving: 30 to 47 ms before, and 25 to 35 after, without the disturbed runs and the switchovers.
The cache's gain is within the spread of these runs. The last row is f8583092 plus these four changes, without the speed changes
of the loops, the mount and the store that were made beside them. The pause of the primary with its mount was not repeated.

## A switchover costs more than a kill

After a switchover the successor used only 5 to 7 cores for 150 ms, against 7 to 9 after a kill or a pause, and its files left grace about 100 ms later.
Meanwhile the previous primary keeps one of the same 12 cores busy: it closes its connections, frees its state and reopens its store. The likely cause, not confirmed,
is that this thread takes the CPU of an event loop that sleeps on a mutex. Loops are pinned, so the woken loop waits for a time slice, and the other waiters with it.
The mutexes of the timers and of the access control therefore spin too; that has not been measured. Delaying the previous primary's work was rejected: on separate machines it gains nothing, and
the third copy would return later.
