# A lock request was never sent

**Found by.** An independent model tester of the library.

**Symptom.** A lock on a free record, an upgrade or a downgrade hung behind two waiters of the same client. A
waiter in the holder's client was served after later ones.

**Cause.** While a delegation request was due, a blocking request stayed in the client as long as it
overlapped a submitted one or a held lock. Two overlapping waiters are always submitted, and neither asks for
the delegation.

**Fix.** A request stays back for at most 50 ms.

**Tests.** The fault cases 4.2, and 4.12 with `--same-client`.

**Cost.** Owners of one client that always wait over 50 ms for each other regain a delegation later.
