# Requests that timers woke slowed the lease clock

**Found by.** `wire/parked_requests_slow_lease_clock`, which failed once under load without a diagnosis.

**Symptom.** With 15,000 waiting opens of one file and a lease of 10 s, the wait for another file took 12.4 to 13.0 s in five runs
on a loaded machine, and 12.2 s with 0.5.0. The case allows 13 s.

**Cause.** The park timeouts of up to 2,048 compounds ran those compounds on the thread of the clock. Each scans the file's other
waits, and competes with the event loops for its mutex. A gap of over 100 ms between ticks counts as a pause of the server. [The
first fix](parked-requests-delay-other-files.md) had only limited their number.

**Fix.** A timer passes the compounds that it wakes to the event loops. The same wait then took 9.8 to 10.0 s in three runs; the holder's last renewal
precedes it.

**Cost.** None measured.

**Tests.** That case, unchanged.
