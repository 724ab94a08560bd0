# Shared mappings on request, and SQLite's WAL index in the mount's memory

## Problem

Five faults needed a shared mapping: 3.6, 3.7, 3.22, 1.9 and part of 3.9. The first has no fix
([the attempts](../../bugs/mount/mount-read-into-mapping.md)). One INIT flag allowed such mappings for every file from Linux 6.16 on, so
every mount had these faults, although ledger programs use `pread` and `pwrite`. SQLite's WAL mode was the one common user, and
it did not work on Linux 6.1 or 6.12 at all.

## The option

The flag is now sent only with `-o shared_mappings`. Without it no description can store into a page. The mount then keeps no
copies of pages, writes nothing back at an unlock, writes into no caller's memory, and a revocation need not distrust any page.

With the option, the end of an exclusive lock waited 5 s for the write-back of other processes' mappings, and then succeeded (3.7).
Now an unlock or a downgrade fails with `ETIMEDOUT` and keeps its lock. A `close` cannot keep its locks, so it waits. The timeout
used to belong to the batch, so a caller that joined an expired batch did not wait at all. Each caller now has its own.

A review of that change found one more way to end a lock without a write-back: `munmap` of the last use of a description with a
`flock` or an OFD lock sends no FLUSH. So such a RELEASE now writes back first. It is asynchronous, and the program's `close` has already
returned, so new lock requests for that file wait for it (`MappingTest.LockThatEndsWithAMappingWritesBackOthers`).

## The WAL index

The kernel maps a file shared without the flag if it was opened without `direct_io`. The mount does that for a read-write open of
`NAME-shm` while SQLite's lock on `NAME` has been requested through this mount. The name alone is not enough.

| Where its pages are written back | Result |
|---|---|
| To the server, as changed bytes | What 0.4.0 did. Before Linux 6.16 an invalidation overtakes the write-back and [loses stores](mount-mmap.md). It also needed exceptions for a full disk and for a revocation. |
| To a `memfd`, by FUSE passthrough | Needs Linux 6.9 and `CAP_SYS_ADMIN`, so not Linux 6.1 or a user's mount. Not built. |
| To a buffer in the mount | Chosen. |

Nobody else needs the bytes: one mount uses an index at a time, and SQLite truncates and rebuilds it at its first open. A write-back is
answered at once, and a page read never fails, so the kernel may drop the pages whenever it likes. The temporary pages of older
kernels do no harm, because a read of a page waits for its write-back. The five faults cannot recur: no other client changes the
data, no unlock needs a write-back, and SQLite reads nothing into the index.

A `write` to a cached file keeps its page locked until the reply. The usual handler can queue that reply behind a size refresh,
whose invalidation waits for the same page, so the index has a handler of its own.

**Tests:** `WalIndexTest` and `MappingSupportTest`, which passed on Linux 6.1.0-61, 6.12.124 and 7.3;
`SlowFileTest.WaitingWriteBackFailsAnUnlockAndDelaysAClose`; `mount/unlock-skips-stores-of-unrelated-process --blocked`.

**Cost:** A program that maps shared needs the option. The mount holds up to 64 MiB for each index, and 32 KiB for a usual one.
