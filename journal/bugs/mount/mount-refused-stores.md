# Refused stores were discarded silently, or sent too late (3.3)

**Found by:** An independent model tester of the mount. On a full disk SQLite kept 1 of 101 rows, and an exited job's
stores replaced the next holder's record.

**Cause:** A failed `close` discarded the refused stores of all processes and told none, but only in the lock's own
file.

**Fix:** Pages are shared, so a store has no known process or lock. Every end of an exclusive lock now sends all refused
stores of the mount. If a `close` cannot, it discards them all, and each user of those files gets `EIO` once. A close
without an exclusive lock discards nothing. A WAL index keeps its bytes, since the mount holds its locks until the last
close.

The end of an exclusive lock also writes back the mappings of the lock's opener and its descendants. Writing back all
mappings would let one slow file stall every unlock.

**Tests:** The three cases of fault 3.3 in `tests/faults`, `FullDiskTest`, and
`MappingTest.EndOfAParentsLockWritesBackTheMappingOfItsChild`.

**Cost:** While stores are refused, an unrelated exclusive unlock on that mount fails too, and an unrelated `close` can
discard them.
