# A refused client kept locking and reading its delegated files

**Found by** a model tester, from the manual's limits (68.13).

**Symptom.** 10 s after a reload had removed its rule, a client still took local locks and read its cache.

**Cause.** A refusal did not end the client's lease, and no recall reaches a client without a connection.

**Fix.** The second consecutive refusal of a connection ends the lease on the client. The first may concern only that connection.
The locks are not lost: a later renewal restores the lease.

**Cost.** A refused client's programs get the lease's expiry event at once.

**Test.** `operator/refused_client_reads_its_cache`.

## A revoked certificate

The client read its cache for 10 s after its certificate was revoked, and also after its authority was removed.

**Fix.** The TLS alert says why the handshake failed. The lease ends if any member calls the certificate revoked, or if the member that the client
last used refuses it for another reason: that one had accepted it.

**Not chosen.** Any member's refusal. A standby with a wrong `tls_ca` or clock would then stop local locks at each reconnection of a valid client.

**Not covered.** A client that reaches no such member is cut off, and keeps its lease until the deadline. No client can be forced to forget data.

**Test.** `operator/revoked_certificate_reads_its_cache`, also with `--remove-authority`.
