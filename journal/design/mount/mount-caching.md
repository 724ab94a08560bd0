# What the FUSE mount caches

## Problem

The next holder of a lock must see the previous holder's data and size, and the server must check
each caller's permissions. The kernel's FUSE caches know about neither: a lock does not flush or
invalidate them, and all users share them. With no caching at all, opening `/a/b/file` costs three
lookups before the OPEN, and `ls -l` costs two round trips for each file.

## Decisions

| Item | Choice | Rejected |
|---|---|---|
| File data | Direct I/O. The library caches under a delegation, where it is safe. | Page cache with invalidation at each grant: a system call per lock, and whole-page writeback overwrites a neighbor's record, as it does in the Linux NFS client (`kernel-client.md`). |
| File names and attributes | Timeout 0. | One second: SQLite decides whether to roll back from a `stat` of the journal, made after it takes a lock on another file. |
| Directory names | One second, if everyone may search the parent. | Always: a cached name skips the search check for the next user. `default_permissions` would restore the check, at one more GETATTR per open. |
| `stat` by name | The LOOKUP reply also answers the GETATTR that follows, unless the file is open or a directory. | Two round trips. |
| `ls -l`, rsync | The listing's attributes answer the listing thread's first lookup of each name. | READDIRPLUS with a timeout: it exposes stale attributes to every process, lock holders included. |

Shared `mmap` was refused at first (`mount-mmap.md` has the later design), which failed test 13 of
cthon04's lock suite. Linux 6.6 can allow it on a direct-I/O file. It was not enabled because SQLite's WAL mode would then open on two hosts and rely on
shared memory that is not shared, and because writing pages back at each unlock blocks the mount
process on its own requests.

## The two caches that were removed

The one-second cache of directory names outlived a lock handoff: a holder renamed `current/` and created it
again, and the next holder, on another mount, appended to the renamed directory. The listing cache could
likewise answer a `stat` with attributes from before another client's change. Both are gone;
`directory-leases.md` has the exact replacement for the first. `ls -l` is two round trips for each file again.

Leaving all permission checks to the server was wrong too. NFS lets a client read a file that it may
only execute, and lets an owner truncate a read-only file. Opening a FIFO and connecting to a socket send
no request at all, so no check in the mount could have covered them. `default_permissions` is now always set.
Its price: the kernel asks for the attributes of every component of every path, and answers `access` itself.

That would add a GETATTR to every `open`. Instead, the LOOKUP reply for a file that is not open has an attribute
timeout of one tick, and its entry none: every later path needs a LOOKUP, which replaces the attributes, and an
OPEN discards them. This replaces the mount's own copy, and saves a request for each `stat` too.

## Lock owners

The kernel sends no unlock on close, and does not say whether an owner is a process or an open file
description. FLUSH releases the owner that it names. RELEASE releases the owners that last locked
through that handle and were not flushed since.

The owner of an OFD lock is derived from the address of the kernel's `struct file`, which the next
`open` reuses at once, while RELEASE is still queued. With libfuse's thread pool, the old RELEASE
could run after the new description's lock and drop it. One thread therefore starts all requests in
the kernel's order, and `max_background` is at its maximum so that RELEASE is never held back.

## Faults found

- `flock`, write, close and `flock(LOCK_NB)` again failed within 30 iterations. The library released the
  lock only after the close's commit. RELEASE now unlocks first.
- A process that had received a handled signal could not be terminated while the server was down.
  The check looked for a pending SIGKILL, into which the kernel converts a fatal signal, but it does not
  convert one while another signal is pending. The check now evaluates the masks itself.
- The root directory's mode was read once, so its children stayed cacheable after another client
  restricted it. A mode older than one second is now read again.
- `fuse_req_getgroups` in libfuse 3.14 searches an unterminated buffer, and crashed under
  ThreadSanitizer. The mount reads `/proc` itself.
- A recovery test failed once: a competitor got a lock while the holder's mount should have been
  stopped, and 121 repeats passed. The holder had exited cleanly, and its next unlock gave ECONNABORTED.
  The mount took SIGHUP through a signalfd, which receives a blocked signal even when `nohup` has set it
  to be ignored, and the kernel sends SIGHUP and SIGCONT to an orphaned process group with a stopped
  member. Sending SIGHUP reproduces the same two symptoms; that it was the signal in that run is an
  inference. The mount now leaves an ignored SIGHUP alone, and logs the signal that ends it.
