# A kernel client could not unlock while other programs kept its slots busy (63.16, fixed in part)

**Found** by a model's review of the manual's limits. On Linux 6.12, with three programs that repeat direct writes of 256 requests, the unlock of an unrelated file had not returned after 20 s (2 of 2 runs).

**Cause.** A killed program's change may be in the slot queue, so an unlock needs a request that reports a free slot. Those programs never left one.

**Failed attempt** (commit 2436b440). After a second, every READ and WRITE got NFS4ERR_DELAY. Linux retries each after 100 ms, which kept the queue full: 11.7 s, and over 20 s.

**Fix** (`io_throttle.h`). After a second, one request of each file is delayed at every retry, and one more with each second, up to half the slots. A synchronous call waits for all its requests, so that blocks its program while the queue empties.
Drains use it too. The unlock took 1.7 to 2.1 s in four runs, and 1.8 s beside reads.

**Cost.** The delayed calls stall until the unlock has passed, for at most 9 s at a time.

**What remains.** With 128 programs, more than the throttle can block, the unlock took 1.7 s once and over 20 s once (`--many-programs`, an expected failure). Write-back without `sync`, and calls other than reads and writes, can keep the slots busy too; neither was reproduced. An unlock also waits for a group that is down, which may have a change of that host.

**Tests.** `KernelClientGuardTest.OneWriteOfEachFileIsDelayedWhileAnUnlockWaitsForTheQueue`, and `wire/busy_kernel_host_cannot_unlock` on Linux 6.12.
