# A closed `Client` kept a killed program's locks for the lease (75.3)

**Found by.** A model tester, who examined the fix of 61.4.

**Symptom.** The closed client's server was down, and the successor waited to fence the program there.

**Cause.** The groups and the sibling flag of an instance file never shrank.

**Fix.** A clean shutdown withdraws the groups that only its client used, with an entry without addresses, and clears the flag
once one client remains.

**Cost.** None. A successor still keeps a request for a group that it cannot reach, which makes its `prepare_for_suspend` time
out, as in 0.5.0.

**Tests.** `core/closed_client_delays_release`.
