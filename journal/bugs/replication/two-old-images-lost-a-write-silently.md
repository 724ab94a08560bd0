# Two older images lost a write without a warning (65.5)

Found by the model tester "leads". Under the default of 0.5.0, two of three members returned as images. The writer lost its lock, but
`health` was clean.

**Cause.** The default committed on a majority, and a client's proof of a rollback went only to that client.

**Fix.** [The default is `all` again](../../design/replication/commit-on-all-by-default.md). A commit that a reachable member knows of
blocks the election of a shorter log. A CHECK_EPOCH that shows a divergence fails `health` until the server restarts, unless epochs were
skipped, as by a restore.

**Wrong guess.** That the default alone would pass the case. With `--empty` it still failed: the cut-off member leaves the voters before the
write commits, so both remaining copies are lost. Only the client can show that.

**Cost.** Any admitted client can make `health` fail by a false report.

**Test.** `group/two_old_images_lose_writes_silently`, with `--empty` and under both rules.
