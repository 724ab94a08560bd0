# `flock -n` blocked, and ignored signals

**Found by.** An independent model tester of the mount.

**Symptom.** On a read-only descriptor of a file in its grace period, not even SIGKILL ended the call.

**Cause.** An exclusive lock needs a second open, which could not be cancelled and always waited.

**Fix.** A signal cancels that open, and it has the lock's timeout.

**Tests.** The fault case 4.6 `flock-ignores-signals-and-nonblock`.

**Cost.** None.
