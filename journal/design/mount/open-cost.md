# The cost of an open through the mount

**Problem.** With an open and a close around each locked update, one mount made half of 0.3.0's updates, and its loop set the close's p99.

Figures are from `workloads/mount-updates.toml`: 120 processes and the mount on four cores of a Xeon virtual machine, with the data in
memory. The host's load was 35 to 70, so rates varied threefold between runs of one build. Only counts and large CPU times compare.

## Roofline

An update at depth 2 needs ten requests: three LOOKUPs, OPEN, SETLKW, READ, WRITE, SETLK, FLUSH and RELEASE. One loop handles at most
250,000 a second, which is 25,000 updates. The goal of 30,000 therefore needs a second loop or fewer requests.

| Request | The promise that requires it |
|---|---|
| A LOOKUP for each directory | No stale name. The kernel starts an entry's timeout when the caller runs again, and a recall can expire an entry only under its directory's lock. |
| A GETATTR after a directory's LOOKUP, before Linux 6.14 | No stale attributes. See the reverted change below, and [its exact form](#the-exact-form-of-the-directory-timeout). |
| A GETATTR for a file that is open already | No stale `fstat`. The open's permission check is the same request. |
| A SETATTR after an open with `O_TRUNC` | Appends at the right offset. With atomic `O_TRUNC` the kernel zeroes its size at a time that no request shows. |

## Changes

| Change, each by itself | Before | After |
|---|---|---|
| One timer for all pending lookups: CPU time of the library's thread for each update, two runs | 11.9, 10.4 us | 0.2, 0.14 us |
| The fence counts pending changes by file, and stale requests by thread | Each LOOKUP of a file and each OPEN scanned all pending requests | One hash lookup; no measurable gain with 120 callers |
| Reverted: the LOOKUP of a known directory has an attribute timeout. GETATTRs, and all requests, for each update, one run | 1.53, 11.5 | 0.14, 10.2 |

Each expiry of the old timers also made the library's thread read the socket, so it competed with the loop for the client's mutex.
The scans made a backlog slow its own handling. Whether they caused the waits of 5 s beside thousands of pending calls was not measured.

The attribute timeout (24d188b8) was reverted, because it could give stale attributes. A recall invalidates only an inode that the kernel
has, and the kernel can have evicted a known one while its FORGET is still queued. The LOOKUP's caller then creates the inode from the
reply whenever it runs again, and the timeout starts at that time. Making the recall wait for the lease only narrowed the race: a caller
that is delayed for longer still installs the old mode, owner and times, for all processes. The old mode also decides whether a
squashed root's search reaches the server. A GETATTR has no such race, because its caller holds the inode and the kernel discards a reply that
an invalidation has overtaken. An exact version would have to pin each directory's inode in the kernel, which 1.3 requests in 11.5 do not justify.

The best runs rose from 10,600 to 15,700 updates a second without the reverted change. No quiet machine has timed any of them.

## The exact form of the directory timeout

I had written that it needs a pin. It needs two facts, which Linux 6.13 makes available; the mount tests for 6.14's protocol version.

- The kernel ignores a LOOKUP's attributes if it has evicted any inode since it sent the request.
- That leaves an inode that was evicted earlier, and whose FORGET the LOOKUP has overtaken. A `FUSE_NOTIFY_RETRIEVE` of no bytes gives `ENOENT` for it. Every
  other notification would also void the reply. Without this probe, `mount/stale-mode-of-evicted-directory` saw the old mode in 3 of 8 rounds.

An update then takes 10.3 to 10.4 reads of the device and of `/proc` instead of 11.7 to 11.9. Its effect on the rate was below the noise: on 32 AMD EPYC cores, four of them for the
mount and its callers, 13,800, 9,800 and 12,500 updates a second before (cb5ed043), and 7,900, 12,800 and 8,600 with it and the host witness. The median is lower, and I could not
show why one build's rate varies by half on a quiet machine. On three busy cores the loop took 88, 96 and 110 us for an update without the change, and 76 to 125 us with it.

An inotify watch would pin the inode on older kernels without blocking `umount`, but needs a path walk by the mount for each directory. It was not built.

**Entry timeouts** would save two more requests, and I looked for an exact form again. A caller's next request proves that it has taken its reply, but a starved one can
outlast the server's 0.5 s. Letting only the mount's own thread take timeouts moves that race to a pause of the mount. `FUSE_NOTIFY_INC_EPOCH` detaches every mount below an entry.
None was built.

## The close

The full close with 192 KiB files, shortened to 5 s, on those 32 cores. "After" has the directory timeout and the [host witness](../state/host-witness.md). The builds ran in turn.
Cells are the handoff's p50 / p99 in ms, and no history failed.

| Deployment | Build | Cores that the hypervisor took | Library | Mount |
|---|---|---|---|---|
| One server, 4 cores for the mount | Before | 6.3; 1.7; 0.1 | 76 / 331; 1.07 / 5.9; 0.95 / 2.7 | 138 / 511; 2.36 / 18; 2.06 / 4.9 |
| | After | 5.0; 4.9; 0.7 | 3.3 / 20; 3.1 / 23; 1.39 / 4.4 | 5.0 / 52; 6.5 / 32; 2.38 / 8.1 |
| A group on tmpfs, 2 cores for the mount | Before | 5.8; 2.2 | 35 / 360; 8.1 / 30 | 419 / 1,070; 198 / 633 |
| | After | 2.3; 0.7 | 37 / 335; 2.7 / 21 | 407 / 1,020; 35 / 338 |
| The same with 4 cores | Before | 0.2 | 2.5 / 18 | 5.7 / 53 |
| | After | 0.0 | 3.4 / 15 | 6.6 / 41 |
| Twice the jobs' share, at a scale of 0.3 | Before | 0.0; 0.0 | 0.67 / 1.7; 0.63 / 1.4 | 3.8 / 173; 5.8 / 222 |
| | After | 0.1; 0.0 | 0.67 / 1.7; 0.68 / 1.5 | 15 / 237; 2.3 / 103 |

These runs show no gain at the p99: each build had one quiet run on one server, and the new one's was slower for the library too. They do show the cause of the group's tail.

**Two cores cannot carry the jobs.** The storm's last part offers about 5,300 updates a second. On two cores a closed loop makes at most 5,800, at 30 us of CPU time for each FUSE request, half
of it the caller's. Twice the share offers about 10,500 to four cores, which make 8,000 to 14,000. Both tails are plain saturation. It does not feed itself: a saturated mount still makes 10.4 reads for an update.
`scripts/benchmark-group` now gives the mount four cores, as the close on one server does. That is a change of the benchmark, not a gain.

**The roofline** on this machine is therefore the kernel's. A third of a lone loop's time is the interrupt that wakes a caller, and a sixth is reading the device. A caller spends about as much for each
request as the mount. Four cores have 222 us for each of 18,000 updates, and an update takes about 280: up to 120 in its caller, 90 in the loop and 60 to 75 in the helpers, with their polling.
A second loop would not lower that sum, and with up to 3.7 cores in use it would find little idle time. So I did not build one.

| Tried, each by itself | Result |
|---|---|
| The host witness, switched off and on in turn, with 400 handoffs a second each by clerks and jobs, on four busy cores | The mount's p50 fell from 1.42-1.47 to 1.12-1.27 ms, beside the library's 0.64-0.73. Its p99, 3.3-5.0 against 2.6-5.8 ms, was noise. |
| Helpers at idle priority, so that a caller wakes on the helper's CPU without an interrupt (branch `experiment/idle-reply-helpers`, 1465baf3) | 5,500 against 5,700 updates a second on two cores, and 7,400 against 9,600 on three. The scheduler still prefers the caller's previous CPU, I think. |
| One ordinary helper on two cores | 5,800 against 5,700. |

The two writes of the mount's record happen only when its first locker comes or its last one goes, so neither workload has them. Reads of `/proc` are 3 to 5% of the loop.

## What remains

The loop takes 60 to 90 us for an update, and its profile is flat: 34% in the kernel, of which reading `/dev/fuse` is half, 9% in
uncontended mutexes, 5% in futex calls, and no function of ours over 2%. In a close, page faults add 4%. The helpers spend 45% of their time
waking callers. I had expected `/proc` and the two writes of the mount's record to show; neither was among the first hundred symbols.

**Desktops on their own mounts** are unchanged. With 40 of them on four cores, at 200 operations a second, in us of CPU time for each:

| Bursts of | Loop | Reply helpers | Desktop |
|---|---|---|---|
| 10 | 118 | 34 | 36 |
| 1 | 130 | 28 | 52 |

Polling is half of the loop's time, and waking the caller a fifth. The helpers should not run for one caller at all: probably it preempts
the loop and sends its next request within one iteration, which `ReplyWriter` takes for a backlog. Those two are the next steps.
