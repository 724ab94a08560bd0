# Tests took a standby that is in sync for a complete copy

`GroupDataTest.AReturningMemberReceivesOnlyChangedBlocks` failed once on a loaded host: the returning member received 3,162,259 bytes, against a limit of 3,145,728.
The test wrote a 24 MiB ledger, waited until the group was in sync, and killed a standby.

**Cause,** by reading. Since commits need only a majority, `in_sync` allows a lag of 100 ms. The standby can then lack the last megabytes of the ledger,
which its snapshot rightly includes. Every test that waits for `in_sync` and then removes a member has the same race.

**Fix.** The waits of both group harnesses also require a lag of at most the time since the wait began. Each member then has every earlier write, and
the wait still ends under load, which a wait for equal log positions would not. No limit changed.
