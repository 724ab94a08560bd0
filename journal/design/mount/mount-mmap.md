# Shared mappings through the FUSE mount

## Problem

cthon04's lock test 13 and its `bigfile` test need `MAP_SHARED`, which the kernel refuses on a direct-I/O
file. One INIT flag of Linux 6.6 allows it, for the whole mount. That flag alone breaks three things:

1. A mapped page stays cached across a lock grant, so the holder reads stale data.
2. A dirty page is written back whole and late, so it overwrites other clients' records.
3. SQLite's WAL mode opens on two hosts, each with its own copy of the "shared" index.

The mount is not told about `mmap`. It sees only reads into the page cache, which name no lock owner,
and write-backs. It cannot tell a shared mapping from a private one.

## Options

| Option | Why not |
|---|---|
| Allow mappings only under a delegation | The decision is made at open, and a recall cannot unmap. |
| Deny other clients' opens from the first page read through a writable descriptor | Exact, but the only way to refuse a fault is SIGBUS, and one private mapping would lock every desktop out of a ledger. |
| Find the mapping's type in `/proc/PID/maps` | That takes the address space's lock, which the faulting thread can hold. |
| Write back only the locked ranges | Loses stores of a program that locks a header and changes a record. |

None of these was built.

## Chosen: pages follow the locks, and only changes are written

- Before an unlock or a shared lock (a possible downgrade), the kernel writes the file's pages back. After
  a grant it drops them. `close` writes back by itself, before FLUSH.
- The mount keeps a copy of each page that it gave to the cache while the file was open read-write, and
  sends only the bytes that differ. A gap of unchanged bytes is never bridged, since it can be another
  client's. Past 64 MiB of copies for a file, its oldest pages are dropped.
- The kernel writes a page back through the newest mapping's descriptor, whoever stored into it. A revoked
  holder's store therefore reached the server through a later open. Write-back is now refused while a revoked
  read-write descriptor of the file is open.
- A file that was never read into the page cache pays one atomic load for each lock and write.

Dropping pages waits for the mount's own requests, so one extra thread does it. SIGTERM first fails the
client's calls and keeps answering until that thread is free. After SIGKILL nothing answers, and the
blocked thread keeps `/dev/fuse` open, so the kernel never aborts the connection: in a test the process
and its callers hung until `umount -f`. Aborting through fusectl needs a writable `/sys`, which the
systemd unit denies, and a forced unmount needs root. Instead a child process waits for the main thread's
death, asks the kernel to queue the unanswered requests again (Linux 6.9), and fails them.

## SQLite's WAL index

Following the locks is not enough for WAL. A reader takes a lock that does not conflict with the writer's,
and relies on the order of the writer's stores: hash table first, header last. Write-back goes by offset,
and the header is first.

So the index belongs to one mount at a time. At a lock on SQLite's nine lock bytes of a file named `*-shm`,
the mount first takes all nine for itself, until its last close of the file. Its processes then lock the
same bytes plus 2^62. Every other client, a kernel client too, gets the answer that SQLite already handles:
busy. A share reservation would have failed the open instead, and would stop `tar` from reading the file.

Other programs that use a mapped file as unlocked shared memory get no such protection, as on any NFS mount.

The name alone was too weak a test: a program that locked bytes 120 to 127 of its own `*-shm` file then
conflicted with the mount's claim. SQLite holds a lock on 510 bytes at 0x40000002 of the database for as long
as it uses the index, so the rule now also needs that lock, through this mount, on the name without `-shm`.
Reading the file's header would not work: SQLite locks the index before it writes one.

## Failed write-backs

The copy of a page was updated before the server had answered. After a full disk, the same store then
differed in no byte, and every call succeeded. An unlock also ignored the error.

| Option | Result |
|---|---|
| Restore the copy | The server may have part of the change, and the unlock drops the page, so a second unlock would succeed without the data. Not built. |
| Keep the failed bytes, and give the kernel the error | Built first. The kernel reported it to the next `pwrite`, after space had been freed. It also skips FLUSH when a `close` finds an error, which keeps that process's locks. |
| Keep the failed bytes, and tell the kernel that all is well | Chosen. Each unlock, `fsync` and `close` sends them again and reports the result. Page reads include them; a later write or truncation replaces them. |

A `close` cannot keep its locks, so it discards the bytes: sent later, they could replace the next holder's.

## A lock in one file guards a mapping of another

Before an unlock, the mount also writes back the other files that `/proc/PID/maps` shows as shared mappings of
that process. Writing back every mapping of the mount would drop an unrelated program's pages 200 times a
second. The read of `maps` that was rejected above is harmless on the invalidator's thread, which waits for
requests anyway. After a grant, the pages of every mapped file are dropped, but only if its change attribute
has moved, so a program that is executed from the mount keeps its pages.

One read of `maps` was not harmless. `execve` closes descriptors while it holds a lock that opening `maps` needs, so
the FLUSH and the read waited for each other. The development kernel did not show it. `status` takes no such lock,
and shows no program text at that point, nor during exit; a FLUSH now checks that first.

## No thread waits

An unlock of a mapped file used to occupy one of 1,024 threads until its write-back ended. With the server
paused, 1,100 unlocks took them all, and none was left to read the write-back requests. Renames, listings and
`flock` could exhaust the pool in the same way. The library now has an asynchronous form of every call, and
the leader/followers pool is gone: one thread reads all requests.

## Linux 6.6 to 6.15 lost stores

The first version allowed shared mappings from Linux 6.6, and was tested only on 7.3. A review ran it on Debian's
6.12.124 in QEMU. `CountersInOnePageLoseNoIncrement` lost 5 of 1,200 increments, and
`UnlockWaitsForAWriteBackThatAnotherThreadStarted` failed in its first round.

Before 6.16, FUSE copies a dirty page to a temporary page and ends its writeback at once. An invalidation waits
only for pages that it finds dirty. If the flusher or another process cleans a page just before, the invalidation
returns while the WRITE is still queued. The mount then discards its copy, unlocks, and refuses the WRITE.

| Option | Why not |
|---|---|
| Keep the copy | The WRITE would still follow the unlock. |
| Drain `/dev/fuse` after the invalidation | The kernel holds back a WRITE during an `fsync`, or behind an earlier one of the same page. |
| `fsync` the file through the mount itself | The mount has no path for it. |

None of these was built. Shared mappings now need FUSE protocol 7.44, which is Linux 6.16, and fail with `ENODEV`
on earlier kernels, as in the first release.
