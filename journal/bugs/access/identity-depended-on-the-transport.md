# A client with a Unix socket and TLS addresses had two identities

**Found by** a model tester of the clients (71.7).

**Symptom.** At a switchover to its own host, a mount lost its locks, and applied an append twice.

**Cause.** It skipped TLS on the Unix socket. Client IDs and call records belong to a TLS identity, so the reclaim was refused, and FIND_CALL
answered "not found" for a call that had run.

**Fix.** A client with TLS settings and any TCP address uses TLS on its Unix sockets too. An identity can still change through a certificate with another
subject. So each unanswered call keeps the identity of its session, and fails with `EIO` if another identity finds no record of it.

**Cost.** Such a client encrypts its local traffic, and a rule with its `certificate` now matches on the socket too.

**Test.** `cluster/unix_and_tls_addresses_lose_locks`, also with `--append`, and `cluster/changed_subject_repeats_append`.
