# A restarted standby did not count in a takeover (65.8)

Found by the model tester "regress". The primary and a standby failed together, and nobody served after that standby's restart.

**Cause.** Under a majority, the last writes can be on those two members only.

**Fix.** [The default is `all` again](../../design/replication/commit-on-all-by-default.md), under which one uninterrupted voter suffices. A
majority still has to wait.

**Test.** `group/restarted_standby_blocks_takeover`.
