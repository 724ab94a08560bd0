# The syncs of ordinary programs

## Problem

`tar -x`, `rsync -a`, `git add` and a job under a whole-file lock are many times slower on a mount than on a local disk.
Counts for each of 500 files of 4 KiB, as root, from the server's metrics:

| Job | Requests | Log syncs |
|---|---|---|
| `tar -x` | 10.6 | 5.5 to 6.2 |
| `rsync -a` | 18.0 | 7.1 |
| `git add` | 18.0 to 18.3 | 6.6 |

## Roofline

Each write and each change of names or attributes is stable when it returns. These programs make their calls one after another, so
no two calls can share a sync. For each file `tar -x` creates, writes, and sets the times, the owner and the mode: five syncs. `rsync -a` adds a rename.
The measured counts are within about one sync of that. Only a cheaper commit, or a weaker promise, makes them several times faster.

The holder of a whole-file lock once synced each write only while another mount waited. Since [every write is stable](../../bugs/mount/mount-syncfs.md),
it does so without a waiter too. One sync for each write is the roofline of one thread, whether or not its bytes stay delegated.

## Options

None of these was built. [A later round](requests-of-ordinary-programs.md) removed the syncs and requests that change nothing.

| Option | Why not |
|---|---|
| Keep the locked bytes delegated, write them unstably, and commit before the lock passes on | Exact for the next holder, but `syncfs` would return before the commit. The kernel does not pass that call to the mount. |
| Acknowledge a change once it is in a file on the mount's host | That file needs the same sync, and is lost with the host. |
| Merge the three attribute changes of `tar` | The first must be stable before the program makes the second. |
