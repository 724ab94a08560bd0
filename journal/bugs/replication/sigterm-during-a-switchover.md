# SIGTERM during a switchover took 13 s (84.8)

**Found by** a model tester of groups. 0.5.0 does the same.

**Symptom.** The successor served, but `admin switchover` said after 13 s that no member did, and the process exited only then.

**Cause.** The command kept waiting for the successor's heartbeat after the member had closed its network.

**Fix.** The wait ends with the member, and the command says that it has handed over and stopped.

**Test.** `group/sigterm_during_switchover`
