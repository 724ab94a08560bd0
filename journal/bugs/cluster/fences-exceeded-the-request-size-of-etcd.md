# The fences of kernel clients exceeded etcd's request size (46.15)

**Found by** a model, by reading.

**Symptom.** With about 19,000 fences, no kernel client's lost lock passed on. The earlier estimate of 37,000 missed that a request has both the old and the new table.

**Cause.** All groups' lists were one value in etcd.

**Fix.** A group that would take the table beyond 570 KiB keeps its list in 64 further keys, and only their hashes in the table. It writes the parts first. Another group confirms
a version only if all hashes match; otherwise it adds the fences that it finds, and withdraws none.

**Rejected.** Compression: the IDs are random, so it cannot even double the limit. Parts for every table: groups of 0.5.0 could not take part during an upgrade.

**Cost.** From about 14,000 fences on, a group of 0.5.0 cannot read the table, so lost locks wait for its upgrade. The parts stay in etcd after the list is empty.

**Tests.** A script with 21,000 raw clients exceeded 400 s on a busy host, so `cluster/many_fences_block_lost_locks` writes most of the table itself and adds 200 real fences. `FencePartsTest`
