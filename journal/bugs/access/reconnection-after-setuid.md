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

## The lost lock

The first fix left the lock lost, with the argument that accepting the claim would let an ordinary user of the host act as
another one. That was a wrong guess: the claim has two uses, and the process needs only one. It names the *principal* of the client
ID, which a reclaim must match, and the *caller* whose permissions are checked.

**Fix.** On a socket of user U, a request that claims user C is admitted only if its first operation names, by a secret, a client
whose principal is C. It then runs as U, with U's groups. The change is all in the server (`src/state/access/former_user.cpp`), so
libraries of 0.4.0 get it too.

| First operation | Secret | Further conditions |
|---|---|---|
| EXCHANGE_ID | The owner, which ends in at least 64 secret random bits | A live or recorded client has that owner and principal, and the same peer address. The owner has the library's form. |
| CREATE_SESSION, DESTROY_CLIENTID | The client ID, 64 random bits | None. An unknown ID passes, and the operation fails. |
| SEQUENCE, BIND_CONN_TO_SESSION, DESTROY_SESSION | The session ID, 128 random bits | The same. The client needs NFS4ERR_BADSESSION to start its recovery. |

EXCHANGE_ID and CREATE_SESSION are the only operations that use the claim as a principal. After a SEQUENCE they
would use it unchecked, so there they fail with NFS4ERR_PERM.

### Security argument

1. **No permission is gained.** `Compound::caller` is U in every such request, also after SET_GROUPS, and the client rules apply to
   U. An honest claim gives the same. New files belong to U, and the audit log has `uid` U and `claimed_uid` C.
2. **What the principal gives** is that one client's state: the reclaim of the files and access that its recovery record lists, its
   locks, and its call records. The process had all that before it reconnected, as it has its inherited descriptors. Its old
   connection gave it more: all of C's permissions.
3. **Other clients of C are safe.** The principal also admits LIST_DISCONNECTED, which returns only the public halves of
   tokens. RELEASE_DEAD and FENCE_DEAD need a whole token, and replacing a client needs its whole owner.
4. **Who knows a secret.** The process, and whoever can read its memory. The token is also in a file of mode 0600 in a directory
   of mode 0700 that C owns, and in the data directory (0700). The administration's output omits the owner's secret and shows a hash of the
   client ID. Reading loopback traffic needs root. A remote client's owner can be read from an unencrypted network, but its address
   does not match.
5. **Guessable owners do not qualify.** The kernel client's owner is its host name. `has_owner_secret` requires the library's
   " on HOST pid PID " and 16 hexadecimal digits. A guess of those costs a request, and each failure is an audited refusal.
6. **A false claim on one's own session is still refused,** because that session's principal is U. Otherwise an ordinary user's
   mount with `allow_other` would run other users' calls as its owner.

**Residual risk.** After `setuid` and a `fork`, the child has the secrets too, as it has the parent's descriptors. A process without
an open file has no recovery record, so after a restart it is refused as before. It has no lock to lose.

**Rejected.** Running the request as C: a process that dropped its privileges would regain them on each new connection. Making the
library claim its new user: the server would need the same proof to change the principal, and 0.4.0 libraries would still lose locks.

**Tests.** `core/privilege_drop_prevents_reclaim --require-lock`, and `FormerUserTest`.

**Cost.** Each request with such a claim takes the registry mutex. Other requests pay nothing.
