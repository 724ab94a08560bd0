# Prefetch hints had no bound

A model tester found it by reading, and it was not shown on a server.

LEASE_RECORD answers at once for an uncached record, and queues a read of it for the client's next request. Every other queued read belongs to a waiting request, which the limits on memory count.
These belonged to none, so clients that lock cold records without reading them could queue reads faster than the device serves them, for ever.

**Fix.** The store drops such a hint while 4,096 reads are queued, which is one batch for each of its threads. The client's READ then loads the record itself.

**Test.** `PrefetchTest.TheQueueOfHintsIsBounded`.
