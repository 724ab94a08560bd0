# A reconnection during a temporary `seteuid` changed the user for good (19.1)

**Found by** an independent tester. A root process reconnected while it had called `seteuid(1001)`, and its calls after `seteuid(0)` ran as 1001.

**Cause.** Since the [fix of 4.7](reconnection-after-setuid.md) the server admits such a socket, and runs its requests as the
socket's owner. Before, it refused them, and that made the library try new sockets until the change was over.

**Fix.** Before the library sends on a socket that belongs to another user than its original one, it checks whether the process has
that original user again. If so, it reconnects, and the session's slots resend the unanswered calls.

The owner comes from `fstat` of the socket. `geteuid` after the handshake, which the library used, misses a change that ends between
`socket` and then. A socket gets the file system user ID, so the check includes that; otherwise a process that has called
`setfsuid` would reconnect for ever.

**Remaining.** Between such a reconnection and the end of the change, calls run as the temporary user.

**Test.** `wire/temporary_seteuid_changes_user`.

**Cost.** One `fstat` for each connection, and one comparison for each send. A process that has reconnected under another user pays a `geteuid` for each send.
