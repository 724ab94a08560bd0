# A client evicted a kernel client by its owner string

**Found by** earlier work. An independent model tester of the wire protocol then broke both documented remedies:
the monitor showed a UUID in `nfs4_unique_id`, and after a restart another certificate registered the owner first.

**Cause.** A new verifier counted as a reboot from any address. EXCHANGE_ID ignored the clients that had yet to
reclaim. Only runs of 16 hexadecimal digits were hidden.

**Fix.** Without a certificate, a new verifier from another address gets NFS4ERR_DELAY until the lease has expired.
A recorded owner is reserved for its principal during grace. Reports omit the whole unique ID.

**Tests.** `wire/known_17_owner_eviction`, `wire/other_certificate_blocks_reclaim`,
`wire/admin_shows_kernel_client_secret`, `ClientRetentionTest.RestartAtAnotherAddressWaitsForTheLease`.

**Cost.** A kernel client that crashes and returns at another address waits for up to one lease.
