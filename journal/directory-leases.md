# Directory leases

## Problem

The mount let the kernel keep directory names for a second, and a lock holder could then write into a directory
that the previous holder had renamed. With no caching, and with the kernel checking permissions, each
component of each path is two round trips. A SQLite commit one directory deep went from 28 requests to 51,
and `ls -l` from none to 12 for each file.

## Options

| Option | Why not |
|---|---|
| Drop all names at each lock grant (`FUSE_NOTIFY_INC_EPOCH`) | It is exact only for lock holders, needs Linux 6.16, and an invalidated name detaches the mounts below it. |
| Let the server check a version with the path's last operation, and answer ESTALE | The kernel repeats a path only once, and the mount cannot tell whether a walk used a cached name. |
| NFSv4.1 directory delegations | A sleeping laptop would block every creation in its directories for 90 s. |
| A lease that covers only subdirectories and the mode | The kernel's permission check and `stat` send the same request, so the directory's times and link count would be stale. |

None of these was built.

## Chosen: 50 ms, no recall

`LEASE_DIRECTORY` promises that no other client changes the directory's entries or attributes. A change waits
for the expiry, so a stopped holder costs nothing more, and the server keeps no record of it: a new instance
waits 50 ms before its first change.

- A change keeps other clients from leasing that directory for 0.1 s, or for 0.5 s if it had to wait. A directory
  that several clients change is therefore uncached, and a directory that one client changes stays cached there.
- The kernel gets half of the remaining time. When it asks again, the mount answers from its own copy and renews
  in the background. Otherwise the paths that meet an expiry, about one in ten during a close, would each take
  two more round trips for each level.
- The kernel keeps a renamed entry's timeout, so a rename copies the lease to the target directory.
- Only entries of directories are cached, and a change of a directory's owner also waits for its parent's leases.

The cost: an occasional creation in a directory that another mount is using at that moment waits up to 50 ms.

The first hold-offs were 1 s and 10 s. One file that another mount had just created in the root then took a
SQLite commit from 26 requests to 38.

Two more things are known under a lease, and each saves a round trip: the name that was last removed (SQLite looks
for its journal again), and that a directory which this mount created has only the names that it added (`cp` and
`tar`). After a lapse these survive if the directory's change attribute is the same.

Entries of open files, and the last file that was looked up, were cached too at first, on the guess that the kernel
asks for attributes again before it uses them. It does for the mode. For the owner, in `chmod`, `utimensat` and a
sticky directory, it uses those of the LOOKUP, and pjdfstest failed over 400 checks. Removing both costs `ls -l` a
second round trip for each file, and a SQLite commit three.
