# A paused standby under commit on all

## Problem

With [commit on all voters](commit-on-all-by-default.md), a paused standby delayed writes by 0.35 to 0.39 s: the standby timeout. The goal was 60 ms.

## Options

Any one voter may take over, so a write can do without a standby only once etcd says that it is no voter. The least wait is the detection, plus a read and a
compare-and-swap in etcd. Recording the absence on the other standby instead is commit on a majority. Nothing tells a pause from a delay while it lasts, so only the timeout can change.

| Option | Verdict |
|---|---|
| A shorter standby timeout | It also bounds the lag, so it would remove a standby for one slow sync. Not built. |
| 25 ms without any answer, while another standby answers | Safe for a slow disk, but not for a busy host: see below. |
| **The same, but twice the longest recent delay** | Built (`ResponseTimeout`). |

A standby already answers each heartbeat at once, so the primary only sends more of them while one trails. The protocol is unchanged, and `spec/failover.pml` allows a removal at any time.

## False removals

One client wrote 4 KiB every 5 ms to three members on three cores and tmpfs. A build logged every delay of an answer or of the primary's timers above 4 ms, and we
replayed those traces through each rule. The cells have the removals that it would have made, and its median timeout.

| Host | Longest delay, ms | Fixed 25 ms | 1.5 times, halved in 20 s | Twice, halved in 5 s | **Twice, halved in 20 s** | Twice, halved in 60 s |
|---|---|---|---|---|---|---|
| Builds at idle priority, load average over 100; 600 s | 25 | 0 | 0; 25 ms | 0; 25 ms | 0; 25 ms | 0; 28 ms |
| 30 busy loops on the same cores; 86 s | 233 | 65 | 1; 220 ms | 0; 150 ms | 0; 273 ms | 0; 352 ms |

Two traces cannot separate the half-lives. The half-life bounds how often a periodic stall removes a standby, and 20 s lets a new primary reach the minimum in 80 s.
The run with the busy loops had one real removal, of 160 ms. No silence had reached the response timeout then, so we attribute it to the lag limit of 400 ms.
With one standby's disk calls delayed by 70 to 290 ms in bursts, the longest answer took 34 ms. The detector of [slow members](slow-member.md) removed that standby, as before.

A wrong removal costs two writes to etcd, and the third copy and `health` until the standby has caught up. No trace has a hypervisor's stalls on separate machines.

## Gain

The same client, with 23 pauses of 2 s from the primary's second minute on. The longest wait in each pause was 29 to 70 ms, with a median of 45, and 3 to 31 ms at
each return. That was the first version, before the correction below. On a busy host, and in a primary's first minute, the wait is between that and the earlier one.

`scripts/benchmark-group --directory /dev/shm --case none --case pause-standby` ran the full close on a quiet machine. The rows ran once each, in this order and not
alternately. A cell has every run, in milliseconds.

| Build and rule | Fault | Handoff p99 | Desktops' p99 | No write for |
|---|---|---|---|---|
| After (`f638b711`), all | None | 152, 10.5, 7.3, 7.6 | 26, 5.2, 4.7, 4.5 | 9, 11, 5, 4 |
| | Paused standby | 43, 11.5, 10.5, 8.0 | 25, 6.6, 5.5, 4.7 | 25, 40, 35, 35 |
| Before, all | None | 7.4, 5.7, 5.5 | 4.7, 3.9, 4.2 | 4, 5, 4 |
| | Paused standby | 417, 358, 388 | 369, 336, 369 | 385, 361, 383 |
| After, majority | None | 8.5, 47, 6.9 | 3.9, 15, 3.5 | 4, 3, 5 |
| | Paused standby | 24, 6.7, 5.3 | 7.9, 3.5, 3.4 | 6, 5, 5 |

The four pauses were the only removals. Undisturbed, these runs do not separate the two rules in the handoff, and commit on all costs the desktops' p99 about 1 ms.
The undisturbed handoff was slower after the change than before. It was also slower on a majority, which sends no further heartbeats, and the first row began on a new
machine. An alternating comparison has not been made, so a cost is not ruled out.

## Wrong guesses

- The first version measured the silence up to the present. When all links slowed at once in the simulator, the standby that happened to lead counted as healthy, and the
  other was removed. Silence now counts only up to the latest answer of another standby.
- The added heartbeats changed the simulator's random draws, and a test of a lossy standby failed. It had passed by its seed: without them, 22 of 100 seeds fail it.
  One late sync of the primary restarted the standby's 1.5 s as an outlier. It now does so only under load. The test is unchanged.
