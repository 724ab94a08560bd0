# Opens stall beside repeated fallocate and truncation (3.29): not fixed

**Found by.** An independent model tester of the mount.

**Symptom.** On a mount 120 ms away, three opens took 16 s in 3 of 7 runs. 0.3.0 took 0.9 s.

**Cause.** By reading: since the fix of 3.9, an open refreshes the kernel's size, and starts again after each concurrent
change, up to 100 times.

**State.** Not attempted.

**Tests.** The open case of 3.29, which is marked slow because it depends on load.
