# A cancelled lock stopped delegation, and polling found no dead holder (2.15)

**Found by.** An independent model tester of the core.

**Symptom.** One timed-out lock kept a file undelegated for 20 s. With a short `park_timeout_ms`, or with polls, a
killed holder's lock lasted a lease.

**Cause.** A cancelled request reserved the file for its retry. The client looked for dead programs only after one
request had been parked for 500 ms.

**Fix.** A cancelled request reserves nothing. The 500 ms count from the first refusal since the last search.

**Tests.** The cases of 2.15.

**Cost.** A client whose requests are refused sends up to one more request each 0.9 s.
