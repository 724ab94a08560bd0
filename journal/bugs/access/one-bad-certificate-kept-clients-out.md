# One standby's expired certificate kept new clients out of the group

**Found by** a model tester of the clients (71.6).

**Symptom.** `connect` and `rangefs mount` failed at once with the TLS error of the first address, although the primary was healthy.

**Cause.** The first connection ended its search at any TLS error.

**Fix.** It fails early only once the latest attempt at every address has given a TLS error. At the timeout it reports such an error in preference to others.

**Cost.** A client with a wrong certificate learns that only at `connect_timeout` if a member is down.

**Test.** `cluster/expired_standby_certificate_refuses_clients`.
