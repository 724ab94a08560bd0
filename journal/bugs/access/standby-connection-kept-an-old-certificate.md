# After a certificate's renewal, a failover hung the client

**Found by** a model tester of the clients (71.5).

**Symptom.** A client's files were renewed, and the old certificate expired. At the next switchover all its calls waited, and another client got its lock.

**Cause.** Its idle connection to the standby still had the old certificate. The server decides a connection's rights at its first NFS call, so it
refused that call and kept the connection. The client repeated the call on the same connection for ever.

**Fix.** A connection's rights are constant, so neither side keeps one that is refused:

- The client drops a connection whose set-up is denied, and connects again. That also covers a standby connection from an address that no rule admits.
- When it attaches to a primary, it closes the standby connections that were made from other TLS files.
- The server closes a connection whose certificate it refuses at the first call. That alone made both cases pass, and also serves clients of 0.5.0.

The server still does not watch a connection between its handshake and its first call. Such a connection gets only the list of members.

**Cost.** A refused client makes two connections a second, instead of 20 calls on one.

**Test.** `cluster/standby_connection_keeps_expired_certificate`, also with `--new-authority`.
