# The mount aborted at a limit on threads

**How it was found.** Fault case 2.10 failed once with `ENOTCONN`, so its mount had ended. The log was not kept. A review of what can end
a running mount found three threads that start on demand, and whose `std::system_error` nothing caught.

| Thread | When it cannot be started now |
|---|---|
| The executor's first | It starts with the mount. Further queues share the threads that exist, as before. |
| The colocated reply writer | The loop writes all replies. |
| That of a call to the mount's own path, without descriptors | The executor's thread makes the call. After a SIGKILL, the exit watchdog ends its wait. |

Waiting for a thread was rejected for the last one: the executor's threads can be what fills the limit, and each would wait for a second.
`ThreadLimitTest` fails for each of the three without its fix.

**The likely cause in 2.10 is another.** The review found no lifetime error in the executor or in the path after SIGCONT. The case then ran
four times as 20 parallel copies, in the background. Three rounds passed. In the other, the starting shell exited while the mounts were
stopped, and all 20 failed with `ENOTCONN`: a stopped process gets SIGHUP and SIGCONT when its process group becomes orphaned. Each mount
logged that signal and unmounted, as documented. So the shell that starts a case with a stopped process must outlive it.
