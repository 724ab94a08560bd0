# The kernel's copy of a file's size

## Problem

Files are opened for direct I/O with an attribute timeout of 0, so `read` and `fstat` always ask the mount.
But the kernel uses its own copy of the size, without a request, in five places. After another client had
appended under a lock, the next holder's `RWF_APPEND` overwrote that record, a store into a mapping past the
old end was dropped, a load there raised SIGBUS, `sendfile` was short, and `O_APPEND` left a wrong position.

## Setting the copy

| Option | Result |
|---|---|
| Invalidate the attributes | None of the five places looks at their validity. |
| A STORE notification of no bytes at the new end | Built. The notification's code reads as if it raised the size, and it succeeds, but the helper that it calls ignores a length of 0. |
| A STORE of the last byte | It locks that page, can mark it valid, and cannot lower the size. Not built. |
| `stat` through the mount, by path | The name may have changed, and the mount may be in another namespace. |
| `statx` of `/proc/TID/fd/N` of the locking thread | Chosen. N is the first argument in `/proc/TID/syscall`; a search of the descriptors finds the other mapped files. |

The kernel discards the reply if a write completed meanwhile, so a second `statx`, which sends no request,
reads the copy back. This runs on the invalidator's thread, and only when the size differs from what the
kernel is known to have. `KernelFileSize` tracks that as two bounds, since the mount cannot tell which of
its replies the kernel kept.

## RWF_APPEND

A WRITE request has the descriptor's flags only, so an `RWF_APPEND` looks like a `pwrite` at the kernel's size.
Treating every write at that offset as an append would move a real `pwrite`. The mount reads the caller's
system call from `/proc` instead, but only for offsets at or past the smallest size that the kernel has had
since the file was opened. Updates of existing records never pay for it. The bound is never raised while the
file is open: a write that the kernel has already positioned may still be in the queue.

`mount-change-reports.md` has the design that replaced the choice of files and the path through `/proc`.
