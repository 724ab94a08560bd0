# Requests that waited for `.snapshot` escaped the memory limit (60.16)

**Found by.** A model tester of access control.

**Symptom.** 1,024 requests, each a slow LOOKUP followed by a WRITE of 1 MB, grew the server by over 900 MiB.

**Cause.** A suspended compound copies its remaining operations. Each kind of wait had to reserve that memory itself, and three
did not.

**Fix.** The runner reserves it for every suspension, and answers NFS4ERR_DELAY if it does not fit. A snapshot read reserves
before it queues its task. The reservation counts the operations that remain, so an unlock does not pay for the write before it.
The case now grows by 105 MiB.

**Cost.** None.

**Tests.** `wire/snapshot_requests_exceed_memory_limit`.
