# Calls that succeeded on a fenced descriptor

**Found by.** An independent model tester of the mount.

**Symptom.** `flock`, `fchmod` and `futimens` succeeded, and `sendfile` returned superseded bytes.

**Cause.** `flock` opened the file again. The kernel names no descriptor in a change of the mode or
times. Nothing dropped the cached pages.

**Fix.** `flock` fails on a lost file, changes of attributes are fenced by process, and a loss drops the
pages. A process that had no lock can still change attributes.

**Tests.** The fault cases 1.11.

**Cost.** None.
