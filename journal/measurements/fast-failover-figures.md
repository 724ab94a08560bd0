# What each step of the fast failover gained

`scripts/benchmark-group --scale 0.25 --directory /dev/shm -- --set files.data_kib=192` on 20 cores of a host with a load average of 70 to 100, two
runs each. Cells have the handoff p99 and the desktops' p99, in milliseconds. The load makes differences below 30 ms meaningless.

| Build | Switchover | Primary killed | Primary paused |
|---|---|---|---|
| 0.4.0, at a scale of 0.05, one run | 43; 17 | 1,037; 1,007 | 1,289; 1,074 |
| [Connections to the standbys](../design/replication/standby-connections.md), with the notice | 72; 40 | 1,077; 1,057 | 1,092; 1,091 |
| And RESUME_SESSION, the [exit notice](../design/replication/exit-notice.md) and the [short lease](../design/replication/short-primary-lease.md) | 62; 34 | 171; 132 | 469; 445 |

In the second step, only RESUME_SESSION affects the switchover, the short lease a paused primary, and the exit notice a killed one. The
killed primary's figure still includes a needless wait of a quarter lease.

## Against 0.4.0

The same at a scale of 0.2 and `files.data_kib=160`, on 16 cores, three alternating runs. The new build also has commit on a majority and reclaim bounds.
The load average was 47 to 100; the first run of the new build and the second of 0.4.0 shared the host with other tests.

| Fault | 0.4.0: handoff | Desktops | New: handoff | Desktops | No write for, 0.4.0 | New |
|---|---|---|---|---|---|---|
| Switchover | 221, 638, 126 | 193, 671, 101 | 1,134, 112, 96 | 671, 59, 61 | 83 to 182 | 25 to 64 |
| Primary killed | 1,242, 1,504, 1,249 | 1,409, 1,611, 1,208 | 133, 64, 69 | 101, 27, 32 | 983 to 1,034 | 21 to 50 |
| Primary paused | 1,389, 1,844, 1,311 | 1,275, 1,678, 1,208 | 846, 506, 804 | 906, 487, 705 | 976 to 1,014 | 416 to 418 |
| With its mount, for 4 s; the library's handoffs | 1,973, 1,388, 1,339 | 5,100, 4,027, 4,027 | 921, 490, 532 | 3,758, 487, 520 | 988 to 1,024 | 365 to 439 |

## What remains

- A switchover now costs more than a kill. The previous primary closes its connections and reopens its store on the cores that the members share here,
  and it trims the reclaim bounds first. These were not measured apart.
- A profile at half of the close, before the reclaim took one compound: the successor served 23 to 29 ms after its election, most of it spent loading the
  recovery records. The clients resumed in the next 40 to 80 ms. The rest was the backlog, on a server that was near its CPU limit.
- A desktop waits for a silent mount if that may hold the record that it needs. One run in three had over 1% of the operations behind such a wait.
