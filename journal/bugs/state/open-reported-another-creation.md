# An OPEN that created nothing could report a change of its directory

**Found** by the model tester "assumptions", by reading; not reproduced. Linux takes any difference in an OPEN's `change_info` for its own creation, and skips its check that an execute-only file is readable.
Another client's change between the two reads of the directory made such a difference.

**Fix.** An OPEN that finds its file reports the same value twice. It has no test, because the race is between two threads within one operation.
