# The unmount of one mount ended the fence of another with the same client ID (93.2)

**Found by.** A model tester who checked [the fix of 86.1](unmount-after-a-restart-kept-a-fence.md), on Linux 6.12 and 6.1.

**Symptom.** A mount lost a lock behind a stalled proxy, and the host mounted the server at another port meanwhile. After a restart of the server, the second mount's unmount
ended the fence, and the former holder's rename replaced the next holder's file.

**Cause.** The first mount had recovered into the second one's client ID. While that ID lives, DESTROY_CLIENTID needs the end of both sessions. Once it is stale,
either mount can present it: in a DESTROY_CLIENTID, which was new with 86.1, or in its recovery, which handed it the row.

**Fix.** A second session marks the client as shared. Its row then stores an ID that no client has, and matches no stale ID.

**Rejected.** The tester proposed to store that ID in memory too. The unmount of both mounts would then no longer end the fence even without a restart.

**Wrong guess (95.1).** I first counted only sessions that had been used, to spare one whose reply was lost. The next tester let two mounts recover at once, with the first reply delayed,
and lost the fence again, on both kernels. The unit tests' `recover_session` had made two sessions, unlike Linux, and now makes one.

**Cost.** After a restart or failover, such a host needs `admin unfence` or a reboot. By reading, so may one whose single mount abandons a CREATE_SESSION; lost replies alone did not cause that.

**Tests.** `wire/shared_client_id_ends_kernel_fence`, also with `--recovered`, `KernelFenceTest.OutlastsTheStaleUnmountOfAMountThatSharedItsClientId` and `ClientIdIsSharedBeforeItsFirstSessionIsUsed`.
