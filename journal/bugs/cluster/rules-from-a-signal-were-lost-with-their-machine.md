# Rules that SIGHUP applied without etcd were lost with their machine

**Found by** a model tester, from the manual's limits (68.13).

**Symptom.** A primary that was cut off from etcd enforced a new read-only rule for seconds. After its loss, the successor accepted writes.

**Cause.** Rules reached the standbys only through etcd.

**Fix.** When an exchange with etcd fails, the primary puts changed rules into the replicated log (`UnsharedRulesRow`). A successor that finds later rules
there publishes them before it serves. The rows are erased once etcd has the rules.

**Second fix.** The rules were enforced for up to 2 s before that exchange had failed, and for up to 1 s before one that succeeded. A reload on the primary now commits
them to the log first, whatever etcd does.

**Not covered.** A group that cannot commit for 2 s, because a withdrawal must not wait for ever, and rules of a standby. `rangefs admin reload` still succeeds only once etcd has carried the rules.

**Cost.** A new table, and one commit in each reload that changes the rules.

**Test.** `group/rule_from_sighup_is_lost_with_its_machine`, also with `--commit-majority` and `--early-failure`.
