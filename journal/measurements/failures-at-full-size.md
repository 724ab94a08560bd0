# The three failures at full size

## Problem

The test suite runs the grant race, the recall storm and the restart at a hundredth of their size.
These runs repeat them with 3,000 desktop processes, 40,000 files, 150,000 held locks and the real
90 s lease. Each is one run of `rangefs-load run`, whose history is checked.

The machine had 32 cores and a load average of 35 to 90 from other work. The runs show correctness.
Their latencies are not performance figures; `docs/performance.md` has those.

## Results

**No run had an overlap, a lost update or an invalid read, and no responsive client lost a lock.**

| Failure | Workload and settings | Commit | Observed |
|---|---|---|---|
| Grant in flight | `grant-recall-race`, 5,026 opens/s for 10 s | cdc741c | 21,675 recalls arrived before their grant; 63,274 holds checked |
| The same | overloaded: 2,544 opens/s reached | e4ba6cc | 81 races, because the pairs drifted apart |
| Recall storm | `close`, 50 locks/s a desktop; 1% slow, 0.5% stopped, 0.5% non-reading | cdc741c | 20,014 recalls, 75,033 locks transferred, 2.4 million holds |
| The same | `close` unchanged | e4ba6cc | 20,001 recalls, 8.7 million holds |
| Stopped for longer than the lease | `close`, 2 locks/s, 1% stopped for 93 s | cad42c7 | 19,590 responsive files waited at most 0.84 s; the 205 files of stopped holders at most 89.2 s; those 30 holders lost their 1,500 locks and were told |
| SIGKILL | `restart` | cdc741c | 153,012 locks reclaimed, the last 2.1 s after the start |
| SIGKILL in mid-handoff and during grace | `restart`, `server.kill_at_seconds=[1.5,4,4.3,8]`, 0.5% stopped for 5 s | cdc741c | 390,742 locks reclaimed in 7,708 recoveries |
| The same | | e4ba6cc | 455,680 locks reclaimed in 10,185 recoveries |

## What was not as expected

- The first run with a 93 s fault also had non-reading clients, and the generator failed it: 90
  waiters got an error, `NFS4ERR_IO` in those that it printed. A client that does not read still
  sends, so it renews after the recall, and its waiters get the error after one lease, as promised.
  The generator counts every error as a failure, so the run was repeated with stopped clients only.
- On this loaded machine, clients of other files were slow during the storm: a p99 of 0.8 to 2.8 s,
  against 3 to 134 ms before it. These runs cannot separate that from the other load, so they do not
  show that a storm leaves other clients unaffected. They show that responsive files do not wait for
  stopped holders: 0.84 s against 89 s.
