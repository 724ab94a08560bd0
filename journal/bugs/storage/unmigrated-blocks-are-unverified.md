# A changed byte in a data file of 0.1.0 is served (5.13)

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A block that has not yet moved to the pool is served as it is on the disk.
- **Cause:** 0.1.0 stored plain data files with no checksum. Its log has checksums, but is circular and holds
  only recent writes.
- **State:** No fix can exist. A directory with a changed byte equals one in which a client wrote that byte,
  so no program can tell them apart. Refusing all such data would refuse every store of 0.1.0.
- **Tests:** Open: `unmigrated_block_is_unverified`.
