# A reconnection never ended after `setuid`

**Found by.** An independent model tester of the core.

**Symptom.** After a restart, a program on the server's host that had dropped its privileges hung, and lost
its lock without an error.

**Cause.** The server refuses credentials that do not match the owner of the new socket, and the client
retried on that socket for ever.

**Fix.** After such a refusal the client tries new sockets, in case the change is temporary. Once its lease
has expired, it reports its locks as lost and fails its calls.

**Rejected.** Giving up after any refusal that lasts a lease. A mount must recover when an administrator
restores its rule.

**Tests.** The fault case 4.7 `privilege_drop_prevents_reclaim`.

**Cost.** None.

**No fix exists for the lost lock.** After a restart, the server knows only the owner of the new socket, who is no longer the
user of the session. Accepting the claim would let an ordinary user of the host act as another one.
