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

## Version 0.2.0: 50 ms, no recall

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

## Version 0.3.0: grants until a recall, under one lease

A lease counts from the sending of its request, so a round trip of 40 ms left nothing of it. An update three
directories deep then took 13 round trips, nine of them in `open`. A queue has the same effect, so overload added requests.

| Option | Why not |
|---|---|
| A longer lease where changes are rare | The first change waits all of it, and after a pause each level needs a round trip again. |
| A long lease for each directory, with a recall | A silent mount blocks the directory for all of it. |
| Recall the kernel's entries by notification | That takes the directory's lock, which a change of the same mount holds while it waits for the other mount's answer. |

None was built. **Chosen:** two levels. A grant lasts until it is recalled, and one lease of 500 ms for each
mount makes all its grants usable. A renewal lists the recalls that the mount has missed. So an idle mount costs a
change nothing, a silent one costs at most 0.5 s, and one round trip revalidates any number of levels.

- Contents and location are separate grants. Otherwise each new file would wait for the kernel's entries of its
  sibling directories.
- The kernel's attributes can be invalidated without a lock, and an invalidation also voids a reply in flight. Its
  entries just expire, and the answer to the recall says when. Their timeout grows from 10 to 150 ms with the age of the name.
- 500 ms is also what a restart adds to the first change of a name. At 250 ms, the lease would barely outlast one
  update of five 40 ms round trips.

The first use of a path still took a round trip for each level, because the kernel reveals one name at a time.
Where a round trip takes 1 ms or more, the mount reads the caller's `open` from `/proc`, and requests all the
directories together. It is only a hint. A local mount does not: that read waits until the caller sleeps.

Round trips of open, lock, read, write, unlock and close on a file that another mount has delegated and locked, from
each call's time behind a proxy with a 40 ms round trip. Each row adds one change:

| | Back to back | After 0.7 s | New path, 3 deep | New path, 8 deep |
|---|---|---|---|---|
| 0.2.0 | 13 (24 at 8 deep) | 13 (25) | 13 | 24 |
| Recalled grants, and [the open with its lookup](../mount/open-with-lookup.md) | 5 | 6 | 10 | 17 |
| The record with the lock | 4 | 5 | 9 | 16 |
| The path from `/proc` | 4 | 5 | 6 | 6 |

The record had come with the lock already in the second row, and was thrown away: a first lock also asks for the
delegation, and the list of changes that followed the refusal voided it. Only the count showed that.

A seeded model of both tables, with lost and reordered messages, failed on its first seed after all tests on real
mounts had passed. A renewal that listed a recall made the mount forget the kernel's copy, so the late callback for
the same recall was answered without invalidating it. The model also catches each of five deliberate faults.

Programs that change names gained nothing and lost nothing. Over a Unix socket, with the data in memory, in three
alternating runs on a busy host:

| | Requests | Mount's CPU time, µs | Server's, µs |
|---|---|---|---|
| A SQLite commit, 0.2.0 | 25.1 to 25.7 | 1,216 to 1,598 | 768 to 1,061 |
| Now | 25.1 | 1,010 to 1,522 | 683 to 824 |
| A file of `cp -a`, 0.2.0 | 8.1 to 8.2 | 310 to 388 | 274 to 330 |
| Now | 8.0 to 8.2 | 271 to 371 | 306 to 346 |
