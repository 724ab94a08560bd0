# A refused write left a hole (61.11)

**Found by.** A model tester.

**Symptom.** Space was freed between two parts of a write of 3 MiB. It gave `EDQUOT`, and left 1 MiB of zeros before the later
parts.

**Cause.** The parts are concurrent, and each succeeded or failed alone.

**Fix.** The first part asks for the file's size. A later part past that size has a VERIFY that the file ends at its offset; if
that fails, it waits until it is the first unacknowledged one. This replaces the rule that a short last part waits for the others.

**Cost.** The other parts of a write above 1 MiB wait for the reply to the first. Extending stable writes of 8 MiB on loopback
went from 268, 270 and 281 MiB/s to 237, 230 and 246, in alternating runs on a busy host. Unstable ones stayed near 345.

**Tests.** `core/freed_space_leaves_hole_in_refused_write`.
