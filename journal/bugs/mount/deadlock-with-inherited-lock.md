# `EDEADLK` although a child would release the lock

**Found by.** An independent model tester of the mount.

**Symptom.** A process left an OFD lock to its child and waited for another lock. The holder of that one got
`EDEADLK`.

**Cause.** A lock belongs, for deadlock detection, to the process that requested it.

**Fix.** Once that process has closed a descriptor of the description, and until its RELEASE, its new waits
take no part in deadlock detection.

**Tests.** The fault case 4.8 `false-deadlock-with-inherited-lock`.

**Cost.** A real deadlock of such a process is not reported.
