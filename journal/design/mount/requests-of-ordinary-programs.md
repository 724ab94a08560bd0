# The requests of `tar`, `rsync` and `git`

Continues [syncs-of-ordinary-programs.md](syncs-of-ordinary-programs.md), which took the counts to be at their roofline. A trace of each FUSE request beside
each compound showed that half of the round trips asked for something that the mount had just been told. [The timings](../../measurements/ordinary-programs.md) are separate.

| For each file of 4 KiB, as root | Requests: 0.4.0 | Before | After | Syncs: 0.4.0 | Before | After |
|---|---|---|---|---|---|---|
| `cp -a` | 8.0 | 10.1 | 6.1 | 3.6 | 4.6 | 4.0 |
| `tar -x` | 10.4 | 12.4 | 7.4 | 4.6 | 6.1 | 4.4 |
| `rsync -a` | 17.0 | 16.0 | 9.2 | 7.0 | 7.0 | 5.1 |
| `git add` | 18.5 | 16.5 | 12.5 | 5.5 | 6.4 | 6.5 |

0.4.0 had fewer syncs because its writes were not yet stable.

## Each change

The gains are read from the traces. They were not timed one by one.

| Change | Saves for each file |
|---|---|
| Root's permission to search a private directory is cached under that directory's lease. `tar` and `cp` keep a new directory at 0700 until they leave it. | `tar`, `cp`: 2 round trips for each such directory on the path, here 4 |
| The attributes behind a SETATTR, a LINK or an extending WRITE stay cached under the delegation. | `tar`: 1 round trip. The next row needs it. |
| A temporary file stays open until it is renamed or removed. The delegation covers its attributes, and the directory's lease its name. | `rsync`: 5 lookups, a CLOSE, and the sync of its second open. `git`: 2 lookups. |
| A LINK, REMOVE or RENAME brings its directory's attributes. | `rsync`: 1 round trip. `git`: 2. |
| A SETATTR that repeats the mode or owner within 10 ms keeps the change time, as a local file system does within a clock tick. | `tar`, `rsync`: 1 sync |
| A write-only creation logs its recovery record once. Its delegation used to widen the record after the sync had started. | `cp`: 0.6 syncs, measured |

## Rejected, and mistakes

| Idea | Why not |
|---|---|
| Retain every created file | If the mount is killed just after a `close`, others would wait a lease for a file that nobody has open. So retention starts only after 16 temporary files in a row. |
| Keep only the recovery record after a close | It saves the sync of the second open, but no lookup. |
| Send the directory's GETATTR as a second request behind the change | Nothing would prove that the server ran it after the change. |
| Answer a repeated mode in the mount | One more round trip saved, but a second copy of the server's permission rules. |
| Learn the search permission from ACCESS | Built first. The LOOKUP of that same call then never reached the server, and `mount/chmod-during-squashed-search` could not force its race. It is learned from the LOOKUP instead. |

I also assumed that the lease covers a change of the server's rules. It outlasts a restart that starts to squash root, which
`mount/squashed-lookup-invalidates-directory` showed in about one run of four. The permission has to end with the connection.

## Roofline

Every remaining sync but `git`'s first open of its input is a change that the manual promises to be stable when it returns, and the program waits for each.
`tar` has 4.4: the creation, 1.4 writes, the times and the mode. `rsync` has 5. Five times the speed of 0.4.0, which had 4.6 and 7, would need about one for each file.
With a round trip of 0.5 ms, `tar` also waits for 5.4 round trips and `rsync` for 7; their other requests overlap those.

For the same reason, the holder of a whole-file lock makes one sync for each write, with or without a waiter.
