# A close or unlock succeeded without its commit

**Found by.** Independent model testers of the library and the cluster. The case of the mount came from
earlier work.

**Symptom.** An unstable write was lost in a crash after a successful close or unlock.

**Cause.** `close` committed before it waited for asynchronous writes. A release committed only its own
group. Python suppressed the error of a shutdown. The mount committed only at RELEASE, which has no
caller.

**Fix.** `close` commits after its release. No lock is granted while another group has unstable writes; a
wait in the release instead would let one group's outage stall other clients' recalls. A shutdown that
gives up on a commit marks the file as lost, and Python raises. The mount commits at FLUSH.

**Tests.** `MountCloseTest`, and the fault cases 1.8.

**Cost.** On a mount, the `close` of a file with unstable writes waits for a sync.
