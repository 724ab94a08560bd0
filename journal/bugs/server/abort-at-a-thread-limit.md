# The server aborted at a limit on threads (60.17)

**Found by.** A model tester of the design.

**Symptom.** At `RLIMIT_NPROC`, the first read below `.snapshot`, or SIGTERM, ended the server with SIGABRT.

**Cause.** Nothing caught the `std::system_error` of threads that start on demand.

**Fix.** `base/thread_start.h` reports a failed start, and each caller continues without the thread:

| Thread | Without it |
|---|---|
| A further one of a task queue | The tasks share those that exist. |
| Reading a checkpoint ahead, an HTTP request | The caller does the work. |
| Shrinking a replaced checkpoint | Its close frees it at once. |
| A peer of the drain exchange, a lookup of host names | The next update tries again. |
| The trim of the reclaim bounds at a planned stop | The wider bounds remain, which is correct. |
| A replication connection, or the reader of its acknowledgements | The connection closes, and the peer retries. |
| A standby's receiver | The role's thread does the work. |
| A standby's further channels, the sender of heartbeats | The next batch or heartbeat tries again. |
| An event loop, the acceptor, the mount's supervisor | It fails to start, with an error. |
| Those that a promotion or a reopened store needs | The member logs the cause and exits with status 1, and another takes over. |

The threads of a backup or a restore start inside an administrative command, which already reports exceptions.

**Cost.** None.

**Tests.** `core/server_aborts_at_thread_limit`, also with `--stop`.
