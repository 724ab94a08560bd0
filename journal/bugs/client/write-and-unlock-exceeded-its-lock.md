# `write_and_unlock` writes past its range, and that is no fault (90.3)

**Found by.** A model tester: `write_and_release` wrote 8 bytes under a lock of 4.

**Attempt.** ecd2b0da refused such data with `EINVAL`, unless the owner held the excess too.

**Why it was reverted.** 0.5.0 defines the call as a `write` and then an `unlock`, and locks are advisory. A program that locks a record's first byte
and writes the whole record is correct by that manual, and the refusal broke it. I had asked for the fix without reading that definition.
