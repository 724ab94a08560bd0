# A refused client kept locking and reading its delegated files

**Found by** a model tester, from the manual's limits (68.13).

**Symptom.** 10 s after a reload had removed its rule, a client still took local locks and read its cache.

**Cause.** A refusal did not end the client's lease, and no recall reaches a client without a connection.

**Fix.** The second consecutive refusal of a connection ends the lease on the client. The first may concern only that connection.
The locks are not lost: a later renewal restores the lease.

**Not covered.** A TLS handshake that fails, as after a revocation, does not end the lease, because any one member can cause that. No client can be forced to forget data.

**Cost.** A refused client's programs get the lease's expiry event at once.

**Test.** `operator/refused_client_reads_its_cache`.
