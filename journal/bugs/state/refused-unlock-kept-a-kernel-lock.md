# A kernel client's lock stayed after a refused unlock (9.17)

**Found by** an independent model tester, as a lead, and reproduced with Linux 6.12. A program closed a locked file while its host
had no rule. Once the rule was back, the lock stayed.

**Cause.** The server refused the LOCKU at the RPC level. Linux forgets the lock anyway, and its later requests renew the lease.

**Fix.** If a refused compound is a LOCKU in a kernel client's session, the range is released. The reply is still the refusal, so
the slot, the lease and the stateid stay as the client knows them. Dropping the connection instead would make `close` hang for as
long as the rule is gone.

**Test.** `wire/refused_unlock_keeps_kernel_lock`. The same sequence passes with Linux 6.12.

**Cost.** None. The open, whose CLOSE is refused too, stays until the client ID ends.
