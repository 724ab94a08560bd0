# A client was revoked while its reclaim waited for the server's disk (2.9)

**Found by.** An independent model tester of the core.

**Symptom.** After a stall of two leases during grace, a connected client lost its locks.

**Cause.** The limit of two grace periods counted all time.

**Options.** Crediting all time with a request in progress would let a client hold its files for ever with parked
requests.

**Fix.** The limit moves only while the client has a request in progress and the log's durable position stands still
behind its end.

**Tests.** `core/disk_stall_during_reclaim`.

**Cost.** Ten timers a second for each client that is reclaiming.
