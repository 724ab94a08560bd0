# A reply waits by default for what it read

Each operation used to opt in to a wait for the log. Testers found five that had not: DEALLOCATE past the end, ACCESS, two errors
of extended attributes, and ENOTEMPTY (60.7, 60.14, 60.18).

| Option | Result |
|---|---|
| Add the five waits | The next operation would forget its own. |
| Every reply waits for the end of the log | Each lock would wait for unrelated writes, and a handoff for its own recovery entry. |
| A store proxy that records each file that an operation reads | LOOKUP and OPEN read the metadata of a file with pending writes, so it needs the same list of exceptions, and a second implementation of `StoreReader`. |
| **The runner waits for the files that an operation names** | Used. |

None of the others was built.

An error can depend on files that the request does not name: the entries of a directory, a quota, the mode of a file opened by
name. So it waits for the whole log. The errors that are frequent in ordinary use, such as NOENT and EXIST, depend only on the
named files, and wait for those. A conflict reports state that is not stored, and waits for nothing.

The first version exempted only DELAY, GRACE, DENIED and LOCKED. The error of an overdue recall then waited for a stalled disk, against
the bound on waits. A review found that, and `WaitBoundTest.TheErrorOfAnOverdueRecallDoesNotWaitForAStalledDisk` now covers it.

The operations of locks, delegations and I/O are listed as exceptions, and keep their exact waits. An operation that is not listed
waits. Like GETATTR, the default skips stable overwrites, which change neither the size nor the permissions.
`UncommittedReadTest.LocksWaitForNoChangeOfTheFile` and the witness scenarios, in which no disk syncs, show that a handoff does
not wait.
