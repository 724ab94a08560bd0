# The monitor buffered any request, and six slow peers blocked it

**Found by** an independent model tester of the wire protocol. A 317-byte brotli body or endless header lines
exhausted the server's memory. Six connections that sent a byte every 0.5 s blocked `/health/primary`.

**Cause.** cpp-httplib limits only `Content-Length` and each single read, and the pool had six threads.

**Fix.** `HttpListener` reads each request through a stream that ends after 256 KiB, and ignores
`Content-Encoding` and `Range`, which multiplied a response. Each of 32 connections has a thread, and when all are
in use the slow ones are shut down. Six commands run at once; health and metrics do not wait for them.

**Tests.** `wire/monitor_request_memory`, `wire/monitor_slow_requests`, `AdminServiceTest.RangesDoNotMultiplyAResponse`.

**Cost.** Up to 32 descriptors instead of 12. A flood of connections still delays a probe by its position in the
listen queue.
