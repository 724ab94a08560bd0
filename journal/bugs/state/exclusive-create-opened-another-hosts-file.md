# O_EXCL succeeded on another host's file (63.10)

**Found** by the model tester "assumptions": the second host "created" 7 to 10 of 10 existing files.

**Cause.** Linux's verifier is only its uptime in ticks and a process ID, and a file keeps it for life.

**Fix.** The stored verifier includes the client's owner and boot verifier. The library's verifiers are its own, and stay as they are. A create whose reply is lost in the upgrade itself gives EEXIST.

**Tests.** `KernelClientGuardTest.ExclusiveCreateFailsForTheSameVerifierOfAnotherHost`, and `wire/exclusive_create_opens_other_hosts_file` on Linux 6.12: 0 of 10.
