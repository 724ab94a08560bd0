# A DNS outage outlasted connect_timeout, and lost locks (11.3, 11.8)

**Found by.** An independent model tester of the library. The lost lock was its lead, and then reproduced.

**Symptom.** With a silent name server, `connect` ignored `connect_timeout`. If the file server restarted meanwhile, as
after a power loss that hits both, a client that was configured with a name missed the grace period.

**Cause.** Each attempt called `getaddrinfo` on the connecting thread, and needed its answer.

**Fix.** `HostResolver` runs the query on a detached thread and waits only until the attempt's deadline. A query that is
slower than one attempt serves the next. After a timeout or `EAI_AGAIN` it uses the name's previous addresses, but not
after an answer that the name does not exist.

**Rejected.** `getaddrinfo_a` cannot cancel a running query either, and its request must outlive the client. c-ares
bypasses NSS.

**Tests.** The fault cases of 11.3 and 11.8, which fail without the fix.

**Cost.** A short-lived thread for each attempt at a name. With a silent name server, each attempt waits for up to 1.6
s.
