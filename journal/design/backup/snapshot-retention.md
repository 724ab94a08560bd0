# Retained snapshots

A closed month must stay as it was until a date, whatever an administrator, a schedule or a wrong clock does. A snapshot is already
unchangeable, so the only operation to refuse is its deletion. `delete_named_snapshot` does that under the log's lock, for every caller.

## Which clock

None of these was measured; the choice follows from the failures.

| Option | Failure |
|---|---|
| The wall clock | One bad time source, or `date -s`, ends every retention at once, and a schedule then deletes the snapshots. |
| The highest wall time seen | A jump ahead is kept for good. |
| A majority of the members' clocks | They share a time source, and a single server has no majority. |
| Served time alone | If the clock is ahead at the command, the computed duration is too short. |
| **The wall clock and served time, both** | A retention ends early only if the clock is ahead at the command and is never corrected. |

Served time is one row, which the primary advances by its monotonic clock each minute, and only while a retention needs it. Time before the
current epoch is never counted, because another primary may have counted it. Every error therefore lengthens a retention: an outage by its duration, a failover by up to two minutes.
For seven years at 99.9% availability that is 2.6 days.

A clock that is behind at the command would lengthen it for good. The command refuses a time before the snapshot's own, and any duration over 30 years.

## Not built

Retention of a live tree, and the immutable and append-only flags. They need rules for open writers, hard links that leave the tree, renames of its ancestors,
restores and imports.
