# Writers on a busy link were disconnected until they lost their locks (60.3)

**Found by.** A model tester of load.

**Symptom.** 1,500 clients wrote 1 MiB at a time over 1 Gbit/s. Another client got 971 of their locks, after 26,436 reconnections.

**Cause.** Above half of `max_buffered_mib` the server closed each connection that had completed no record for 2 s, although its
bytes kept arriving. The library then resent the write ahead of its renewal.

**Fix.** A transfer of 4 KiB in either direction counts as progress. Above half of the limit, the server reads as many large
requests as fit a quarter of it, and the others wait in order, in the kernel. Small requests pass. A request that is arriving or
waiting, or whose connection the limit closes, extends its client's lease. After a reconnection the library sends its other calls,
or a renewal, before its writes. In the tester's case, with a lease of 45 s, no lock was lost, and 2,921 writes completed in 50 s.

**Cost.** While memory is short, a large request can wait behind slow ones.

**Tests.** `core/busy_link_closes_writers_until_revocation`, `TransportTest.LargeRequestsWaitForMemoryWhileSmallOnesPass`,
`ARequestWhoseBytesKeepArrivingIsNotStalled`, `OverloadTest`.
