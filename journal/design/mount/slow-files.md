# One slow file and the rest of the mount

All batch jobs share one mount. A file can be slow for up to a lease: its holder is stopped, it is in grace, or its
group has failed. No handler blocks, so the question was what else the callers share.

| Shared | How it spread the wait | Change |
|---|---|---|
| The kernel's directory lock | `rm` or `mv` of the file | The system call is restarted ([name-races.md](name-races.md)). |
| The same, through the file's lock | `rm` waits in the kernel, with no request, behind a blocked `truncate` or write. | Its LOOKUP restarts the call if the file has a change that is older than 0.1 s. |
| The one thread that writes back and drops pages | Every unlock on the mount passes it once any file is mapped for writing. | One queue for each file, on up to 64 threads. |
| The round that applies change reports before a grant | A restart reports every mapped file. Dropping its pages waits for a page fault, which waits for grace. | After 10 ms the round goes on, and only processes that have the file open or mapped wait for it. |

Each of the last three blocked a bystander for as long as the holder was stopped.

The session's 1,024 slots are shared too. With a tenth of the desktops paused, up to 1,920 threads waited, and
could park on all but 64. A handoff of another file then could not park, and polled. Long waits now stop at three quarters.

Writes have only half of the slots, so that limit did nothing for them. With 1,500 unlocked writes to a stopped holder's files,
an update of another file took 5.3 s. A limit on long waits of writes alone still left 2.1 s, because each new write first
parked for a second. Parked writes now stop at three quarters of their half from the start.

Two first attempts failed. One `ESTALE` from the LOOKUP did nothing: during a revalidation the kernel takes any
error as "invalid", and looks the name up again, so that one must fail too. And a queue for each unlocking thread
grew the mount to 47 threads, so those tasks share three.

## After a restart

With some desktops paused, jobs on other files waited 0.4 to 0.9 s after a restart in the close. I expected one of
the couplings above. It was the backlog: the outage queues 3,000 updates a second, and the mount of 0.2.0 drained
only 5,000. Cheaper updates fixed it. Time from the kill until a p99 of 15 ms, with 60 jobs, 15% of the close's other
processes and files, 2% of desktops paused, and data in memory, on a busy host:

| | Jobs, s | Clerks, s |
|---|---|---|
| 0.2.0 | over 1.6, 0.5, 1.4 | over 1.6, 0.4, 1.4 |
| Now | 1.0, 0.4, 0.9 | 1.0, 0.4, 0.9 |

One second after the kill, the jobs' p99 was 872, 7 and 319 ms against the clerks' 57, 4 and 44. It is now 4, 6 and 6 against 5, 2 and 6.

Still shared: the first LOOKUP of a volume whose group is down holds the parent's lock in shared mode, and a rename
between directories that is in flight when its group fails holds the mount's rename lock.

## With 1,500 waiting threads

One process updates other files 200 times a second, open loop, from 1.5 s after the threads have blocked. Its p99 in ms,
with the data in memory, one run each:

| The threads wait for | Before | Meanwhile |
|---|---|---|
| Locks of a stopped holder's files | 2.1 | 2.5 |
| Writes to them | 1.3 | 1.7 |
| Locks of files in grace | 1.5 | 1.9 |
| Writes to them | 1.3 | 1.7 |
| A group whose members are all stopped | 1.7 | 1.8 |

Over a whole close with a restart and 2% of 300 desktops paused, the jobs' p99 was 97, 151 and 151 ms against the clerks' 88, 134 and
134 ms, and their p90 was 0.7 ms. Both p99s are the outage itself. At this size 0.2.0 had 130 against 101 ms.
