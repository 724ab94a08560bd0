# Increments continued an unverified chain (6.7)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** An increment exited with 0 although its full backup was deleted. After the rollback of a whole
  group, with a shim that forces equal positions, an increment on a backup of 0.3.0 restored a mixture of two
  histories.
- **Cause:** An absent file was assumed to be on tape. A base without the first position of its epoch was
  trusted.
- **Fix:** Both give a full backup, with a message. State: fixed for backups.
- **Remains:** With that shim, a returning replica still mixes the histories, and a client's cache can.
  Without it the chance is about n / 2^38 after n changes. A system that is rolled back whole has no record of
  the positions that it gave out, so only randomness can separate them, and the change attribute has 64 bits:
  for caches, no fix can exclude a collision. Replicas could compare their epochs' first positions in the
  manifest. That changes the replication protocol, and was not attempted.
- **Tests:** `increment_of_absent_base`, `known_2_group_rollback_mixes_histories --same-positions`; open:
  `--returning-replica`.
- **Cost:** A chain whose earlier files are compressed or moved gets a full backup every second time, unless
  each increment is based on the full one. A group takes one full backup after the upgrade.
