# No remount ended a kernel client's fence if its unmount followed a restart (86.1)

**Found by.** A model tester of standard clients. It was in part a regression of [the fix of 63.2](second-mount-ended-a-fence.md).

**Symptom.** A fenced host unmounted within 6 s of a server restart. Its changes gave `EIO` after any number of remounts.

The same tester found a second form (86.2). A host closed a file, the server crashed within a second, and the host unmounted. The grace period
ended without it, so it was fenced although it had lost nothing.

**Cause.** Linux does not recover a mount in order to unmount it, so its DESTROY_CLIENTID had the earlier instance's client ID. The server ignored that
request. The fence then waited for the end of a mount that no longer existed.

**Fix.** A stale DESTROY_CLIENTID erases the row that has that ID and the caller's principal.

**Cost.** The fix of 63.2 had rejected this, because two mounts with different transports can share a client ID. If one of them is stalled, the other's
unmount ends the fence. By reading, it already did so once it had recovered, because the row follows the first mount that presents the stale ID.
A tester then showed both, and they are [fixed](shared-client-id-ended-a-fence.md).

**What remains.** In the second form, others still wait the whole grace period for that file.

**Tests.** `wire/unmount_after_restart_fences_kernel_client`, `wire/remount_after_restart_keeps_kernel_fence`, `KernelFenceTest.EndsAtAnUnmountWithTheClientIdFromBeforeARestart`.
