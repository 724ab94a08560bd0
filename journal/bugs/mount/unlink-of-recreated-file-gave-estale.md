# `unlink` of a file that another client keeps recreating gave `ESTALE` (62.22)

**Found by:** An independent model tester of the mount: about 200 of 1,100 calls.

**Cause:** An absent name ended the mount's record of a restarted call. But after a revalidation the kernel looks the name up again, and the next file caused a second restart.

**Fix:** The record stays until the thread's next GETATTR of the directory, with which every later call begins. A lookup that finds the name first revives it.

**Failed attempt:** Keeping it while the call's hash is the same. An identical later `unlink` then blocked its directory, which `SlowFileTest.RemovalBlocksNoOtherNameAfterARestartThatFoundNoFile` showed.

**Test:** `mount/estale-from-unlink-of-recreated-file`.
