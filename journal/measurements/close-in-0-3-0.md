# Every run of the close in 0.3.0, and why targets were missed

In seven month-end closes on a quiet host, the handoff p99 had a median of 2.8 ms. Five met the target of 5 ms, and the others
took 5.2 and 12.2 ms. The 3,000 desktops kept working with a p99 of 2.2 to 7.6 ms. The storm needs three quarters of the
machine, so on a contended host the handoff p99 was 11 to 158 ms. On a [second type of machine](#on-a-machine-with-faster-wakeups),
three quiet closes took 1.3, 1.4 and 151 ms.

## Figures

The handoff wait is a second user's wait for its first lock on a delegated file, and the storm is the second in which those
requests arrive. Waits are p99s in milliseconds. A pair is the handoff's and the desktops' in their worst phase of the same run.
A run is quiet if the hypervisor took at most 1.2 cores in each of its seconds, and a target is met if every quiet run, of at least three, meets it.

The cells list every run in order, and every run of the load generator passed its [history check](../../docs/load-generator.md#history-checker).
‡ marks a run straight after populating the files, as in `scripts/close`.

| Figure | Target | Quiet runs | Contended runs | Result |
|---|---|---|---|---|
| **Close: handoff / desktops** | 5 / 10 | **12.2 / 7.6 ‡, 5.2 / 3.9, 2.2 / 2.2, 2.4 / 2.2, 3.7 / 2.4 ‡, 2.8 / 2.6 ‡, 2.2 / 2.2** | 158 / 113 ‡, 11.3 / 7.6, 79 / 38 | Handoff **missed** in two runs; desktops met |
| Handoff p50 | | 1.0, 1.1, 0.7, 0.8, 0.8, 0.9, 0.8 | 9.2, 2.1, 15 | |
| Handoff of clerks (library) | | 11.5, 4.2, 2.0, 2.0, 2.5, 2.4, 1.9 | 159, 9.2, 72 | |
| Handoff of batch jobs (mount) | | 15.5, 7.3, 2.9, 4.1, 7.9, 4.3, 3.6 | 148, 15.2, 97 | |
| The same, as a multiple of the clerks' | 1.5 | 1.35, 1.73, 1.51, 2.09, 3.19, 1.75, 1.84 | 0.93, 1.66, 1.35 | **Missed** in six runs |
| Later locks of clerks, in the storm | 10 | 13.6, 8.1, 3.2, 3.2, 16.3, 7.3, 5.5 | 159, 13.1, 59 | **Missed** in two runs |
| Later locks of batch jobs, in the storm | 10 | 23, 12.1, 3.8, 5.5, 13.6, 7.3, 5.5 | 168, 23, 109 | **Missed** in three runs |
| Later locks after the storm, the slower of the two | 10 | 8.1, 3.4, 2.5, 2.6, 4.2, 3.0, 3.4 | 18, 11, 46 | Met |
| Bystanders in the storm, as a multiple of before | 2 | 2.6, 3.4, 1.7, 1.6, 5.9, 3.6, 2.5 | 8.4, 6.9, 27 | **Missed** in five runs |
| Server cores in the storm | 5 | 6.7, 6.7, 6.3, 6.5, 6.4, 6.5, 6.3 | 6.0, 6.5, 6.7 | **Missed** |
| Server memory without page cache, MiB | | 514, 393, 405, 345, 467, 418, 416 | 407, 385, 400 | |
| Requests per desktop operation on contended files | 0.076 | 0.035 in each | 0.036, 0.035, 0.036 | Met |
| Normal day before the close: desktops | 10 | 2.6, 1.5, 1.3, 1.4, 1.4, 1.4, 1.3 | 11.5, 1.6, 2.1 | Met |
| TLS | 10 / 10 | 2.6 / 2.5, 2.8 / 2.9, 3.5 / 2.9 | 56 / 24, 12.1 / 6.3 | Met |
| 5% writes | 10 / 10 | 3.1 / 5.2, 2.5 / 3.7, 2.3 / 3.2 | 60 / 36, 9.0 / 7.6 | Met |
| Batch jobs scan | 10 / 10 | 10.9 / 5.5, 2.7 / 2.4, 9.7 / 2.5, 14.4 / 3.3 | 12.2 / 5.8 | Handoff **missed** in two runs; desktops met |
| Scans: handoff of batch jobs | 10 | 14.0, 3.7, 13.8, 26 | 16.8 | **Missed** in three runs |
| Scans: a scanned record, in the worse phase | 50 | 59, 2.8, 71, 117 | 55 | **Missed** in three runs |
| Scans: desktops on the scanned files | 10 | 7.1, 2.8, 3.3, 4.7 | 7.6 | Met |
| Server on 5 cores | 25 / 25 | 54 / 28, 63 / 33, 23 / 11 | 24 / 12 | **Missed** in two runs |
| All 20,000 at once: seconds until handed over | 0.3 | 0.46, 0.50, 0.35 | | **Missed** |
| All at once: handoff / desktops | | 423 / 84, 453 / 92, 335 / 65 | | |
| After a year: 365 snapshots, nothing cached, a backup and the scrub | The close's, plus the device's read time | | 8.7 / 143, 334 / 403, 23 / 15 | **Not met**; no quiet run |
| Restart at the peak: seconds to the last reclaim | 0.88 | 0.69, 0.62 | 0.70, 0.82 | Within the target, but only two quiet runs |
| Restart: seconds until the desktops' p99 stays within 10 ms | 1.6 | 1.1, 0.9 | 7.0, 6.9 | Within the target, but only two quiet runs |
| The two with 365 snapshots | 0.88 and 1.6 | | 1.24 and 6.8 | **Not met**; no quiet run |
| Delegated lock, cached 4 KiB read and unlock, mean in ns | 350 | 253, 250, 269 | | Met |
| The same without the read, p50 in ns | | 71, 71, 71 | | |
| Server-arbitrated lock pairs, thousands a second | 7 times NFS-Ganesha | 157, 158, 162 | 138 | **Missed**: 4.4 times |
| NFS-Ganesha in the same rounds | | 35.6, 33.6, 36.4 | 21.5 | |
| Locked durable updates, thousands a second | 8 times NFS-Ganesha | 86.6, 84.9, 86.8 | 57.9 | **Missed**: 5.4 times |
| NFS-Ganesha in the same rounds | | 17.2, 16.1, 15.5 | 14.2 | |

The ratios are of the medians of the rounds in which both servers' runs were quiet. The benchmark of the cached read does not record stolen time.
[Storage](../../docs/storage.md#speed), [the mount](../../docs/mount.md#speed), [replication](../../docs/replication.md#measurements) and
[clusters](../../docs/cluster.md#measurements) have their own figures.

### On a machine with faster wakeups

These runs lasted 12 s on 32 virtual Intel Xeon cores, with the same method otherwise. A handoff costs the server 109 to 115 us there.

| Figure | Target | Quiet runs | Result |
|---|---|---|---|
| Close | 5 / 10 | 151 / 5.0 ‡, 1.3 / 1.0, 1.4 / 1.0 | Handoff **missed** in one run |
| Server cores in the storm | 5 | 4.5 ‡, 4.4, 4.4 | Met |
| TLS | 10 / 10 | 1.6 / 1.1, 83 / 9.4, 1.3 / 1.1 | Handoff **missed** in one run |
| Batch jobs scan | 10 / 10 | 1.8 / 1.2, 1.7 / 1.0, 1.6 / 1.0 | Met |
| A scanned record, in its worst phase | 50 | 2.0, 3.7, 2.2 | Met |
| Server on 5 cores | 25 / 25 | 9.6 / 2.5, 1.6 / 1.1; contended 1.7 / 2.9 | Within the target, but only two quiet runs |
| All at once, seconds | 0.3 | 0.34, 0.33, 0.36 | **Missed** |

In the two slow runs only the clerks waited long: the batch jobs' p99 was 4.5 and 8 ms. The cause is not known.

## Method

The runs are from two virtual machines of one type, with 32 AMD EPYC cores, 125 GiB of memory and ext4, and all clients connect over loopback.
In a close the server has 10 cores, the mount and its 60 batch jobs 4, and the other 3,500 processes 18. Each file
holds 1 MiB of data, or 256 KiB in runs with snapshots. The close runs for 18 s; its variants run for 12 s, which shortens only the normal day after the close.
Runs with ‡ or with snapshots populate a new store, and the other closes and restarts reuse one. The [load generator](../../docs/load-generator.md) defines each figure.

```sh
scripts/close
build/rangefs-load run workloads/close.toml --data-dir /var/tmp/close \
  --server-cpus 0-9 --mount-cpus 10-13 --client-cpus 14-31      # 0-4 for five server cores
scripts/benchmark close variants restart --server-cores 10 --mount-cores 4 --set duration_seconds=12
sudo scripts/benchmark peer --match library      # needs the packages nfs-ganesha and nfs-ganesha-vfs
build/rangefs-load run workloads/local-locks.toml
build/client_benchmark --benchmark_filter=record_read/cached/512      # built with the tests
```

The runs with snapshots use the same cores, with `workloads/close-after-a-year.toml` and with
`workloads/restart.toml --set files.data_kib=256 --set server.snapshots=365`.

For lock pairs and durable updates, either server has 8 cores and the same 460 library clients. NFS-Ganesha 4.3 uses
`tools/load/ganesha.conf.in`, with 8 threads for locks and 64 for updates.

## Cost of a handoff

These are the [costs above a normal day](../../docs/load-generator.md#cost-of-a-request) in the quiet closes. A
handoff includes its record update. Its roofline is three exchanges: the clerk asks, the desktop is recalled, and
the clerk writes. A bare TCP echo server takes 30 us for each on this machine.

| | Messages | Callbacks | Packets | Context switches | Server, us | Mount, us | Clients, us |
|---|---|---|---|---|---|---|---|
| Roofline | 6 | 1 | 6 | | 90 | | 150 |
| A handoff in the storm | 6.3 to 6.4 | 1.0 | 6.8 to 6.9 | 6.1 to 7.1 | 183 to 199 | 42 to 47 | 312 to 362 |
| With the close of the file and its new delegation | 7.7 to 8.3 | 1.2 | 8.4 to 9.0 | 7.6 to 10 | 238 to 362 | 64 to 79 | 358 to 496 |
| A later update | 9.4 to 9.7 | 0.8 | 7.6 to 7.9 | 13 to 14 | 216 to 228 | 241 to 253 | 363 to 419 |

The mount's time includes its polling. A later update exceeds six messages mainly because each system call of a batch job needs its own
answer, and because desktops that resume after a pause lock at the server for 10 s. Without both it takes 6.4.

## Why targets are missed

The profiles and the echo server's figures are from machines of the same type, with 256 KiB in each file.

**The storm needs most of the machine.** It keeps 22 to 24 of 32 cores busy, and up to 26 with TLS, scans or 5% writes, so a short
stall builds a queue. The close with 5.2 ms and the scans with 10.9 ms count as quiet, but lost 1.1 and 1.2 cores to the
hypervisor in the storm.

**Some quiet runs have slow durable writes.** In two of the three runs straight after populating, their p99 in the storm was 16 and 19 ms instead of
3 to 7, with the usual CPU time. Those runs have the slowest later locks and bystanders, and one has the handoff p99 of 12.2 ms. The measurements do not
separate the device from the store.

**The kernel takes over half of the five cores.** On loopback, `send` also runs the client's TCP stack and wakes its
virtual CPU. The echo server needs 2.85 cores for the storm's messages, which are within 7% of their roofline, and the store's threads
need 0.4. The event loops' user code takes 2.1, and none of its functions has 2.5% of the profile.

**Five cores have no slack.** Busy loops merge more writes, so the storm fits into 4.7 cores, but the wait is then a backlog that
grows through the storm's second.

**All at once saturates the nine loops.** `send` and `recv` are 46% of their profile and user code 45%. The echo server alone would take 0.17 s.

**A batch job makes three FUSE requests and two round trips where a clerk makes one round trip,** so it meets each stall of the server twice.
A scanned record is three FUSE requests even when it needs no server, and the 60 jobs share four cores with the mount, which takes two of them.
A second mount on those cores gains only 3 to 12%.

**Cold reads compete with the event loops.** After a year the storm takes 7.3 to 8.0 server cores; [storage](../../docs/storage.md#speed) has the breakdown.
In the first run the host was quiet until the storm had ended, and the desktops' p99 in the storm was 5.0 ms.

**A restart's second figure counts the last 100 ms with a p99 over 10 ms.** In the contended runs the waits were normal after 1.1 and 1.3 s, or 2.2 s with
snapshots. When the clerks closed their files, 7 s after the restart, one interval had 10, 12 and 22 ms.

**Lock pairs are bound by `send`,** which with the client's wakeup is 76% of the profile. The echo server reaches 172,000 pairs a second, with epoll or io_uring,
which is 4.8 times NFS-Ganesha.

**Durable updates use 7.3 to 7.5 of the 8 cores.** An update's two round trips take 78 us of the event loops, and the store's threads take 12 us. Without those threads,
the limit would be 102,000 a second, or 6.3 times NFS-Ganesha.

## 0.4.0 beside it

The [safety fixes](../../CHANGELOG.md#costs) make the close slower. These are full runs of `scripts/close` on one machine with 32 AMD EPYC
cores, with the two versions in turn. Each passed its history check. Waits are in milliseconds, and only the first pair had a quiet host.

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Handoff p50 | 0.85, 0.92, 4.3 | 2.2, 3.9, 2.7 |
| Handoff p99 | 3.9, 3.3, 36 | 5.8, 59, 19 |
| Handoff p99 of clerks | 2.6, 2.9, 30 | 3.9, 13, 6.9 |
| Handoff p99 of batch jobs | 7.4, 4.6, 48 | 7.3, 102, 28 |
| Desktops' p99 in their worst phase | 2.4, 2.8, 17 | 3.3, 8.4, 101 |
| Durable write before the close, p50 | 0.79, 0.92, 1.1 | 1.4, 1.5, 2.2 |
| Server cores in the storm | 6.5, 6.6, 6.5 | 6.4, 6.6, 6.4 |
| Most cores that the hypervisor took | 0.1, 1.0, 4.9 | 0.1, 1.8, 14.8 |
