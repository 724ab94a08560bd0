# A handoff past the stateid limit lost its locks (60.8)

**Found by.** A model tester.

**Symptom.** With a limit of 100, a program that never held more than 90 locks lost them at the fifth handoff.

**Cause.** An owner keeps its stateid after its last unlock, and the library counted only locks.

**Fix.** Whenever transfers have added owners for half of the limit, the library frees the stateids of all idle ones. It also
retries a transfer that gets NFS4ERR_NOSPC for 25 s, as those requests may be on their way.

**Cost.** One request for each idle owner. Several clients of one host can still exceed four times the host's limit together, with
about five million owners, and then lose locks: no client knows the others' local locks, and the server must bound its memory.

**Tests.** `core/refused_transfer_loses_locks`.
