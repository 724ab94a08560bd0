# Increments and replicas continued an unverified history (6.7)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** An increment exited with 0 although its full backup was deleted. After the rollback of a whole
  group, with a shim that makes positions overlap, an increment on a backup of 0.3.0 and a returning replica
  each mixed two histories.
- **Cause:** An absent file was assumed to be on tape. Bases and replicas were identified by a position alone.
- **Fix:** Both kinds of base give a full backup, with a message. A replica's manifest lists its epochs as
  entries for file 0, which a 0.3.0 sender merely discards. If one overlaps the sender's epoch but starts
  elsewhere, every file is copied. State: fixed for backups, and for replicas unless both histories drew the
  same start, a chance of 2^-38.
- **Remains:** That case, and a client's cache, with a chance of about n / 2^38 after n changes. No fix can
  exclude a collision: a system that is rolled back whole has no record of the positions that it gave out, so
  only randomness separates them, and the change attribute has 64 bits.
- **Tests:** `increment_of_absent_base`, `RolledBackGroupTest`, and `known_2_group_rollback_mixes_histories`
  with `--same-positions` and with `--returning-replica --shifted`. Open: `--returning-replica`. The last two
  are marked slow, which keeps them out of CI, because they need the same elections in both histories.
- **Cost:** A chain whose earlier files are compressed or moved gets a full backup every second time, unless
  each increment is based on the full one. A group takes one full backup after the upgrade.
