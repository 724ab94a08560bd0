# Unused retained records refused writes for good

**Found by.** An independent model tester of the storage fixes, before their release.

**Symptom.** A ledger had one damaged block, and took 20,000 partial writes during a read outage of a second. Afterwards, each
partial write to it gave `EIO`, also to intact blocks.

**Cause.** A file's retained records were released all together, once it had no damage. Those of restored blocks therefore kept
the store at its limit of 16,384.

**Fix.** From 4,096 records on, the scrub thread erases those that no version refers to. A record stays if an unreadable index
node is recent enough to refer to it.

**Test.** `store/retained_records_refuse_writes`. A build that collected at every step also passed
`RandomDamageTest.ReadErrorsThatEndLoseNothing` with `RANGEFS_SEED_FACTOR=25`.

**Cost.** Above that count, the scrub thread spends up to a tenth of its time on the indexes of the affected files.
