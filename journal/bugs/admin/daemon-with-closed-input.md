# `mount --daemon` with a closed standard input never reconnected

**Found by.** An independent model tester of the clients and the mount.

**Symptom.** After a server restart its calls hung, and its locks were lost.

**Cause.** A descriptor of the library got the number 0, and was replaced with `/dev/null` when the daemon
detached.

**Fix.** `main` reserves the standard descriptors, which also keeps messages out of data files.

**Tests.** The fault case 4.17.

**Cost.** None.
