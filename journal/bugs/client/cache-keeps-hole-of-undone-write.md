# The cache kept bytes past the end of a file (11.12)

**Found by.** The simulator, at seed 20732762 of 354fdf5: one of a million new schedules.

**Symptom.** A read under a lock returned zeros, although another client had written that record.

**Cause.** A write in flight had extended the file, and reads cached the hole before it. A power loss undid the write,
and a read-only rule refused its repeat. The failure dropped only the written range from the cache. The server recalls
no range for a write past the end, because nobody may cache anything there.

**Fix.** When a client loses its server state, it discards the cache of each file that has an unanswered change.

**Tests.** The fault case of 11.12, on real processes; it fails without the fix. The seed passes too, but the fix
changes its schedule, so that shows nothing. Since [29.1](../state/read-of-uncommitted-write.md) the server delays the read of such a hole, and the
case requires that it does.

**Cost.** Those files were read again after a restart, and after a silent failure most desktops have one. So the cache is now discarded only if it
has stored a read during the change. The case's option `--previous-release` covers that, because a current server returns no such hole.
