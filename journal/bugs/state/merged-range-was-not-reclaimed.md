# A restart lost adjacent locks of 2^64 - 1 bytes (60.10)

**Found by.** A model tester of the core.

**Symptom.** One owner locked (0, 4096) and (4096, 2^64 - 4097). After a restart its reclaim was refused, and another client got
the header.

**Cause.** The merged range had the length that means "to the end of the file", so its reclaim exceeded the bounds by one byte.

**Fix.** `LockRange::from_length`, which the client and the server share, treats the last two offsets as one byte. No union or
difference of its results is then the one range that has no length.

**Cost.** A lock that ends at offset 2^64 - 2 conflicts with one that starts at 2^64 - 1, and is reported as reaching the end.

**Tests.** `core/merged_range_is_not_reclaimed`, and the test of `from_length` in `tests/locks`.
