# Tests under injected stalls

**Method.** A script stopped a test's processes for 450 ms with SIGSTOP, about every 1.5 s and more often at its start: either all of them, or a random one.

| Failure | Cause | Fix |
|---|---|---|
| `EIO` in tests that wait for a revocation | [A fault of the server](../state/server-pause-failed-a-waiter.md) | In the server |
| A command or a raw client reached a former primary, or the last member of 0.4.0 was excluded | The default primary lease had become 400 ms, and these tests were written for 1 s. | Tests that address one primary set a lease of 1 s or 4 s. |
| `known_38_saturated_link_hands_over` counted a change of the primary | It needs the default lease, and 20 s without a stall. | It is `timed`. |

The default lease is still used by the promise checks, the differential test, the failover tests, `local-cluster`, and the fault cases that call `use_default_timing`.

**Wrong guess.** A stall of the whole machine does not replace the primary: 60 stalls of 450 ms and 70 of 300 ms caused no election. That takes a stall of the primary alone, or overloaded cores.

| Found by reading | Fix |
|---|---|
| After SIGSTOP, a process's threads run until the one that got the signal is scheduled. On two busy cores, a second thread answered a request in 321 of 500 attempts. | The fault tests' `send_signal` waits for the stop: 0 of 500. |
| `find_free_port` released its port, so two calls could return the same one. | It counts upward below the ephemeral range. |
| The fuzzers, one test of random faults and four scripts took a random seed. | Their seeds are fixed, the fuzzers' only in CI. |
