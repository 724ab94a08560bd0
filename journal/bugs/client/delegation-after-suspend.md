# Opens took delegations after `prepare_for_suspend` (71.4)

**Found by.** A model tester.

**Symptom.** A sleeping host was revoked for a file in which it had no lock.

**Cause.** OPEN asked for a delegation regardless, and the preparation did not wait for one in flight.

**Fix.** A suspended client asks for none, and the preparation waits for each call in flight that has asked.

**Cost.** Up to 1 s more for the preparation, if such a call is parked.

**Tests.** `mount/open_takes_delegation_before_suspend`, in two variants.
