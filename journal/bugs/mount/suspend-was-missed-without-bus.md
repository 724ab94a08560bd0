# A mount that started before the system bus never prepared for a suspend (71.3)

**Found by:** A model tester, with an imitation of logind. Another client's lock waited a lease, and the sleeping host lost its own.

**Cause:** The monitor gave up after a failed connection, a lost connection or a failed `Inhibit`.

**Fix:** It repeats each after a delay that grows from 0.25 s to 30 s, unless logind has denied the access.

**Test:** `mount/suspend_is_missed_without_bus`, also with `--bus-restart`.
