# The close after the correctness fixes

**Method.** One `scripts/close` at full size at 1553250, on 32 shared cores. The hypervisor took up to 8.4 of them.
0.3.0 was not run beside it, so this measures no cost.

**Result.** 12,823,116 holds and 283,912 updates, with no overlap, lost update, invalid read or lost lock. The handoff
p99 was 48.8 ms, and the desktops' p99 22 ms.
