# Rules that SIGHUP applied without etcd were lost with their machine

**Found by** a model tester, from the manual's limits (68.13).

**Symptom.** A primary that was cut off from etcd enforced a new read-only rule for seconds. After its loss, the successor accepted writes.

**Cause.** Rules reached the standbys only through etcd.

**Fix.** When an exchange with etcd fails, the primary puts changed rules into the replicated log (`UnsharedRulesRow`). A successor that finds later rules
there publishes them before it serves. The rows are erased once etcd has the rules.

**Not covered.** The seconds until that exchange has failed: a signal has no reply. `rangefs admin reload` still succeeds only once etcd has carried the rules.

**Cost.** A new table.

**Test.** `group/rule_from_sighup_is_lost_with_its_machine`, also with `--commit-majority`.
