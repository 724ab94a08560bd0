# The limit on the uncommitted log kept a slow standby, and made writers spin (94.1, 94.2)

**Found by** a model tester of [that limit](unstable-writes-outran-the-standbys.md), who also proposed both fixes. No release has them.

| | 94.1 | 94.2 |
|---|---|---|
| Symptom | Under unstable bulk writes, a standby on a link of 200 Mbit/s stayed a voter. The group logged 23 MiB/s and a stable write took 1.4 s, against 270 MiB/s and 0.02 s before. | 200 waiting writes cost 0.6 to 1.4 cores, against 0.09. |
| Cause | A standby is excused while it stores half of the logged rate. The limit reduced that rate to its own. | The admission's headroom lacked the limit, so each write was retried every 0.5 ms. |
| Fix | It is not excused while it trails the faster standbys by the standby timeout. | No write is retried while the log is not writable. |
| Test | `group/bulk_writer_keeps_slow_standby` | `group/writes_at_uncommitted_limit_spin` |

Both tests are marked `load`, so CI omits them. I wrote a simulated test of 94.1 in two forms, a sudden and a growing delay of the standby. Both passed without the fix, so I dropped them.
