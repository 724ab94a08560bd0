# Waiting writes took all the memory that reads need (70.3, 70.4)

**Found by.** A model tester of the core's limits.

**Symptom.** While 70 programs on a mount waited to write to a stopped desktop's file, that mount's 1 MiB reads of a cached file took up
to 3 s. While 80 clients' writes waited for a slow disk, another client's took over 5 s.

**Cause.** Large requests share 64 MiB a client and 512 MiB in all. Parked ones could take all of the first, and queued writes all of
both. Each large READ then got NFS4ERR_DELAY.

**Fix.** One rule for both limits: a parked request fits up to 1/2, a queued write up to 3/4, and a read from the disk up to 7/8. The
rest is for requests that do not wait, and for resends. The longest reads took 0.095 s and 0.045 s.

Reserving for a READ only when it waits was rejected: its reply can also wait for a sync, after the data is copied.

**Cost.** Writes get NFS4ERR_DELAY, and so lose their order of arrival, from 384 MiB of queued ones instead of 512 MiB.

**Tests.** `core/parked_writes_delay_same_clients_reads`, `core/queued_writes_starve_reads`,
`SessionTest.ParkedWritesLeaveMemoryForTheSameClientsReads`, `QueuedWritesLeaveMemoryForReads`.
