# A kill during a directory's creation blocked every later start

`group/history_under_random_faults` once killed a member 0.2 s after it had started on an empty directory. Each later start exited with "cannot open log: No such file or directory".

The first open creates `metadata`, `log`, the marks and `blocks` one by one, and a writable open completes what is missing. But a start first inspects a directory without a membership record,
read-only, and that open failed on the absent `log` or `blocks`. A single server starts in the same way.

Creating `metadata` last would not help: a directory with only a `log` is refused as foreign, and must be, since it may be a store that has lost its `metadata`.
So a read-only open now reports that the directory holds no store if `metadata` and `log` are both empty or absent, which the inspection already handled.
