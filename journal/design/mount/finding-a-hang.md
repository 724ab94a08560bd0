# Finding and ending a wait

## Problem

With a stopped holder and a waiting clerk, the live page stayed green and named nobody. A request is
parked for 1 s and then told to retry, so two waits of 88 s showed as 176 waits with a p99 of 2 s. The
only remedy was to revoke a client, and a mount with 60 batch jobs is one client.

## One wait across its retries

| Option | Result |
|---|---|
| The client sends its wait's age | Exact, but only for our client, and it needs an operation in every compound. |
| Park for longer | Uses up the session's slots. |
| The file remembers a request that it turned away (chosen) | Works for every client. The retry takes over the start time if client, user, process, use and range match. |

A wait whose retry does not come within 1.5 s (20 s for Linux, which backs off for up to 15 s) is
counted once as abandoned. A request that does not wait pays one test of an empty vector.

Waits for ranges have their own histogram. In a close at 2% of full size there were 428 of them beside
400 handoffs, and they continue after the handoff, so together they would describe neither.

The first comparison with the load generator was off by a factor of three: 1,200 recalls against its
400. Both were right. Its final audit opens all 800 files, after its counters stop.

## Who is behind a mount

The waiter is usually in OPEN, which has no process in its arguments. The COMPOUND tag of retries was
considered, but it leaves out holders and the audit log. The mount instead appends the process to the
AUTH_SYS machine name and to the lock owner, both of which other servers treat as opaque. `/proc` is read
at most ten times a second for each process. With one second, a test that changed its user after opening
a file was shown as root, and a shell that opens and then executes a program would be shown as the shell.

Two programs on one mount wait for each other under a delegation, where the server sees nothing. Giving
the delegation back would show the wait, but changes the locking in order to observe it. The client
reports such a wait once a second instead, starting after one second.

## Health

The page, `/health` and the metrics each had their own conditions, and disagreed. Now they read one
list. The longest wait needs a visit of every file, so it is sampled once a second, and only if a retry,
a denial or a local report has happened: every long wait causes one of them. A normal day visits nothing.

## Ending one program's locks

The server cannot tell one program's writes from the others' on a mount, so it can never release that
program's locks safely by itself. It asks the mount, and the mount's ordinary unlock is the
acknowledgement. A silent mount loses its lease as always. One that renews and does not unlock within a
lease is revoked whole.

| Option in the mount | Result |
|---|---|
| Kill the process | Complete, but the administrator of the server would be killing processes on other hosts. |
| Mark the descriptors that the process opened | Misses inherited ones, and a lock in one file guards others. |
| Refuse requests by caller, and by the descriptions through which it locked (chosen) | One check where requests are read, which no handler can forget. The second half covers `flock 9` in a shell, whose locking process has exited. |

Mappings were the hard part, because all mappings of a file share their pages and a write-back names no
process. Refusing write-backs loses other programs' stores without an error. Instead the pages are
written back while the locks are still held, dropped, and not read in again while the process lives.
Others then get SIGBUS rather than silent loss. Blocking every file that the process merely has open would
also close the case of a later `mmap`, which FUSE does not report, but would break `sendfile` on those
ledgers for everyone on the mount. Checking the process's mappings at each page read can deadlock on its
`mmap_lock`.

## The page

Updating only changed text nodes still loses a selection when rows move, and ranked rows move all the
time. A part that holds a selection is frozen and says so. The timeline moved from the browser to the
server, one sample a second for a day, so that it exists before anyone opens the page.
