# A guest's kernel had a double fault at boot

**Found by** a full test run: one guest of `scripts/test-kernel-mount` died after 1.6 s, before any of our code ran.

**Evidence.** The fault was in `kmem_cache_alloc`, just after a `cmpxchg16b`. EFLAGS was `c11e2342`: the low half of RAX, `c11e2300`, with the zero flag.
That value has the trap flag set.

**Likely cause.** QEMU 7.2's emulation of that instruction took a stale operand for the flags. It did not repeat, so this is inferred from the dump.

**Fix.** Every guest has a CPU without `cx16`, on which the kernel does not use the instruction. No test shows the fault.
