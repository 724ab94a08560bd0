# A kernel client could not unlock while other programs kept its slots busy (63.16, fixed in part)

**Found** by a model's review of the manual's limits. On Linux 6.12, with three programs that repeat direct writes of 256 requests, the unlock of an unrelated file had not returned after 20 s (2 of 2 runs).

**Cause.** A killed program's change may be in the slot queue, so an unlock needs a request that reports a free slot. Those programs never left one.

**Failed attempt** (commit 2436b440). After a second, every READ and WRITE got NFS4ERR_DELAY. Linux retries each after 100 ms, which kept the queue full: 11.7 s, and over 20 s.

**Fix** (`io_throttle.h`). After a second, one request of each file is delayed at every retry, and one more with each second. A synchronous call waits for all its requests, so that blocks its program while the queue empties.
Drains use it too. The unlock took 1.7 to 2.1 s in four runs, and 1.8 s beside reads.

**Cost.** The delayed calls stall until the unlock has passed, for at most 9 s at a time.

**A wrong guess.** The throttle first delayed at most 32 requests, half the slots, so that their retries could not fill the table. But a retry holds its slot only for a round trip in each 100 ms.
With 128 programs the unlock then took over 20 s in some runs. The limit is now 4,096, and only bounds memory. Linux 6.12 in QEMU, on a busy host:

| Programs, and requests of each | Limit 32 | Limit 4,096 |
|---|---|---|
| 128, 4 | 1.5 to 2.2 s in three runs | 1.5 to 1.7 s in seven |
| 256, 8 | Over 20 s, 2 of 2 | 1.6 to 2.1 s in three |
| 400, 2 | Over 20 s, 3 of 3 | 1.0 to 1.6 s in six |
| 900, 1 | 1.4 and 3.3 s | 1.6 to 1.9 s in three |

**What remains.** Calls other than reads and writes can keep the slots busy too: beside 400 programs that repeat `fstat`, the unlock took over 20 s, 2 of 2 (`--hundreds --stat`, an expected failure).
Delaying those was not tried. Linux doubles their pause up to 15 s, and a lookup waits with its directory locked, so they would stall long after the unlock. Write-back without `sync` was not reproduced.
An unlock also waits for a group that is down, which may have a change of that host.

**Tests.** `KernelClientGuardTest.OneWriteOfEachFileIsDelayedWhileAnUnlockWaitsForTheQueue`, `MoreFilesThanSlotsAreThrottled`, and `wire/busy_kernel_host_cannot_unlock` on Linux 6.12.
