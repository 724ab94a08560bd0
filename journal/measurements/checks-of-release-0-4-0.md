# The checks of 0.4.0, and what its fixes cost (10.2, 10.4)

**Outside suites.** At 354fdf5: pjdfstest passed 8,798 of 8,798 and fsx 100,000 operations. pynfs `all` passed 173 of
184, and 181 with `--delegate-to-all-clients`, as on 0.3.0.

**Simulator.** 800,000 new schedules of one server and 200,000 of a group, at 354fdf5, had two failures. Both were real:
11.12 and 11.13.

**Promise check.** With all faults, one server and a group passed at 354fdf5. A cluster broke only the bound on waits
(8.12). A second run, with new seeds, found 1.21.
CI now runs a short check of all three. That of a group once failed at a load average of 133, with two waits of
2.8 s while commits took up to 0.4 s.

**The close.** docs/performance.md has three alternating pairs at 793de41. Three earlier pairs, at dadc244, gave handoff
p99s of 13.4, 11.5 and 7.8 ms for 0.3.0, and 175, 89 and 14.6 ms for the new code; the hypervisor took up to 6.2, 1.3
and 0.9 cores, and 6.5, 3.3 and 0.7. All twelve histories were clean. The new code suffers more from a contended host.
The likely causes are the second sync of each commit (5.7) and the handoff's wait for it (2.14); they were not measured
apart.

**Failed once.** A mount test's agent closed its connection under ASan, and did not in 120 more runs. Probably another
test's client had connected to the agent's port, so an agent now identifies itself. The script of 2.13 took 14 s against
its 13 s at a load average of about 50.
