# At its descriptor limit, a large write never returned (61.5)

**Found by.** A model tester.

**Symptom.** The client reconnected 40 times a second, and lost its lock.

**Cause.** To wait for a full socket, the driver duplicated it, because an `EPOLLEXCLUSIVE` registration cannot be modified. It
took `EMFILE` for a broken connection.

**Fix.** It removes the registration, and adds it again with `EPOLLOUT`.

**Cost.** None: as many system calls as before.

**Tests.** `library/write_at_descriptor_limit`.
