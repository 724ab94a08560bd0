# The FUSE mount's cases on Linux 6.12

**Problem.** CI ran the mount only on its own kernel, 7.3, while the firm has 6.12. Faults 16.3 to 16.5, one of them a change
that passed the fence, showed only on 6.12, and were found by hand.

**Design.** `tests/kernel/run-in-guest` boots Debian's kernel with the host's root over 9p, read-only, and runs `tests/faults/run`
unchanged. The server runs in the guest too, so a case needs no port. QEMU emulates the CPU, so CI needs no KVM.

| Option | Result |
|---|---|
| The kernel client's guest, with an agent that makes single system calls | Rejected: the cases are Python programs, and would have to be written again. |
| That guest's cloud kernel | It has no 9p. Its virtiofs is built on FUSE, the code under test, and needs a daemon. |
| **The generic kernel, and one guest with one CPU for each core** | Chosen. A boot takes about 6 s. |

**Which cases.** One case of each of 70 scripts ran on 6.12.124: those that are not marked, and need no compiler, library, previous
release or shared mapping. All passed, in 3 to 61 s each; four needed more than the survey's first timeout of 40 s. That is about 15 minutes of one core.
CI runs 21 short ones that depend on the kernel's behavior, in 79 s on two cores. One is new: `mount/locks-and-coherence` checks each kind
of lock across two mounts and a crash of the server.

**Not covered.** Races that need two CPUs in the guest, and the mount's C++ suite.
