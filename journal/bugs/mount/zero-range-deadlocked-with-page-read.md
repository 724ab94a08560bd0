# FALLOC_FL_ZERO_RANGE deadlocked with a page read after another client's truncation (78.5)

**Found by:** A model tester. 6 of 8 stress runs of 200 s hung so. 0.5.0 does not have it.

**Cause:** The mount repeated an empty page read for as long as a local call was resizing the file, on the premise that such a call does not yet wait for pages. A zeroing `fallocate` does: its drop of pages was queued behind a drop of the page being read.

**Fix:** The unlimited repetition ends while a `fallocate` waits for its drop.

**Cost:** That read, which lies past the new end, can fail with `ETIMEDOUT`, as it can beside a truncation.

**Test:** `mount/zero_range_deadlocks_with_page_read`.
