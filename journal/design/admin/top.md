# `admin top` samples on demand

## Problem

A job that wrote 273 MB/s was invisible: the metrics have totals, and `contention` counts only lock requests.

## Options

Neither of the first two was built.

| Option | Cost without an administrator | Why not |
|---|---|---|
| Counters in each client and file, and a table of users | A clock reading and three shared cache lines for each of the storm's requests | A closed file and an exited job have no state, so a short job would be missed |
| Prometheus labels | The same, and 43,000 series | Names are hidden from most monitoring users |
| **A sample that exists while the command runs** | One relaxed load for each request | |

The sample copies a client's name at its first request, so a job that exits before the end is still named. It cannot show the past;
`timeline` has the totals for that. Four samples can run at once, since each adds three hash lookups to every request, and the command is also served
on the monitoring listener.

A compound counts once, for the last file whose data it moved, or else for its current file.
