# A replaced machine under its old name stalled a pair (65.13)

Found by the model tester "leads". The old machine and its replacement ended each other's log stream.

**Cause.** Heartbeats and streams were matched by name. A third stream could also enter while the second waited for the first to end.

**Fix.** The member is the process that receives the heartbeats. While it is reachable, another process of its name is ignored until it
echoes a later one. A stream needs that process's disk ID, and a standby connects only to a primary that it hears. A waiting stream closes
each one that overtakes it.

**Cost.** A restarted member is noticed one round trip later.

**Test.** `group/replaced_machine_evicts_its_replacement`, and with `--check-log` without a time bound.
