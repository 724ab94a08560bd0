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
| An event loop, the acceptor | The transport fails to start, with an error. |

**Cost.** None.

**Tests.** `core/server_aborts_at_thread_limit`, also with `--stop`.
