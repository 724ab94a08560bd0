# A server in a paused virtual machine applied changes past their deadline

**Found by.** A model tester of exclusion, by reading. Two other models reproduced it independently, one in a cluster (84.6).

**Symptom.** The server was paused, and its `CLOCK_BOOTTIME` stopped. An exclusive open timed out, and created its file a second later, when the server
resumed. In a cluster, a delayed write replaced that of the next holder of its lock.

**Cause.** There were two. SET_DEADLINE used only that clock, although the manual assumes only that it or the wall clock advances. And the client
ignored each later sample of the server's clock as too low, so its deadlines stayed too late for up to ten times the pause.

**Fix.** The clock of SET_DEADLINE adds the forward steps of the wall clock, from `PauseAwareClock`. The client accepts a sample that is
below its estimate for the time at which it sent the request, because no delay explains that.

**Cost.** A change with a deadline reads two more clocks, three times. It was not measured. After a forward step for another reason,
a client's next such change can be refused once, and is repeated.

**What remains.** If both clocks stop, or until the wall clock is set, each client's pending changes and its next one can land late (69.9).

**Tests.** `cluster/paused_machines_accept_late_write`, and `core/paused_server_creates_after_timeout`, also with `--later-call`. `--both-clocks` is an expected failure.
