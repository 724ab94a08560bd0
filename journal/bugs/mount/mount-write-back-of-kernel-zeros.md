# A write-back replaced another client's record with zeros

**Found by:** An independent model tester of the mount. A locked, synced record in the last page of a mapped file became
zeros, with no fault.

**Cause:** The kernel zeroes a cached page past its own copy of the size, at a write-back and after an extension. Once
the size had grown, the comparison with the page's copy took those zeros for stores.

**Fix:** Each copy marks the bytes that the kernel may zero: those past its size when the page was read, and those in
the gap of a running extension. A change of such a byte to zero is no store. Every growth of the size drops the page
before a program can rely on the new bytes, so a real store of zeros is kept.

That needs the kernel's size exactly. A set of possible sizes was rejected on paper: one wrong member would drop the
zero bytes of a real store. So a LOOKUP no longer changes the size of an open file.

**Tests:** `mount/mapping-zeroes-appended-record` and its two variants;
`MappingTest.StoredZerosPastAFormerEndAreWritten` for the opposite error.

**Cost:** A write that extends a mapped, writable file from an unaligned size takes one more round trip.
