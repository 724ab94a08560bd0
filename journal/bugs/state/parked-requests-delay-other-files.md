# One file's waiters delayed other files (2.13)

**Found by.** Independent model testers of the core and of the wire protocol.

**Symptom.** 15,000 parked opens slowed the lease clock to a third. Parked writes of 512 MiB delayed large reads by 0.9
s.

**Cause.** Each compound that leaves a file scans the others, on the thread of the clock. Parked writes and reads from
the disk shared one memory limit.

**Fix.** At most 2,048 compounds are parked on a file, and parked ones use at most half of the memory. Others get a
retry reply.

**Tests.** The cases of 2.13.

**Cost.** Waiters past those limits poll.
