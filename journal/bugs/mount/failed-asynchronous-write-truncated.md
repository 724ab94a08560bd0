# A failed asynchronous write truncated another client's data

Suspected from the kernel's source during the work on direct I/O, and shown by an independent model tester. When a write by Linux AIO or io_uring
fails and ends past the kernel's copy of the size, `fuse_direct_IO` truncates the file to that copy. The mount executed it, and so removed what
other clients had appended and synced. It needed no fault: the mount's own `EINTR` for a write with unknown flags lost 151 of 2,326 writes of another mount in 2 s.

| Option | Result |
|---|---|
| Recognize the request by its mask | Impossible. `update_mtime` drops the times from an `ftruncate`, so both have only the size, the handle and the lock owner. |
| Ignore a thread's first truncation after its failed write | Wrong both ways. A program often undoes its failed append with `ftruncate`, and a write that fails with `EFAULT` sends no request. |
| Execute a truncation to a possible kernel size only if `/proc` shows `ftruncate` | Chosen. |

Without that proof the mount asks for the size. If it is the requested one, nothing is left to do. Otherwise the request fails with `EINTR`, which the
kernel ignores in a rollback, and a refresh begins. A real `ftruncate` then differs from the kernel's size, and its repetition is executed. So `/proc` only
chooses between two correct paths.

**Cost.** Such an `ftruncate` by an untraceable caller may have to be repeated. Any other size costs nothing.

**Tests.** `mount/failed-asynchronous-write-truncates`, `mount/uring-write-at-end-truncates`, and `mount/truncation-to-kernel-size` for the real call.

**Review.** An independent model review confirmed that `EINTR` has no fix, because the two requests are identical. The times have one left to try: if the size is the
requested one, the mount could set them in both cases, as a failed write may on a local disk.

**The times.** The mount now sends the truncation itself, with name flag 64: the server refuses it unless the file already has that size. It compares under the file's mutex, after
recalls and resends, so no append can come between. The call also clears the set-ID bits and is durable when it returns; the GETATTR had confirmed a size that a crash could undo.
A rollback of a failed write sets the times too.

| Other option | Why not |
|---|---|
| VERIFY and SETATTR of the size, in one compound | Another client's append can come between them, and would be lost. |
| GETATTR, then SETATTR of the time | That needs write permission, which the user of an open descriptor may have lost. |

`mount/truncation-to-current-size-sets-times` and `ConfirmationTest` test it.
