# A copy stays on the server

## Problem

`cp` within a mount read every byte and wrote it back. The kernel's fallback for `copy_file_range` moves 64 KiB at a time, and every write of a mount
is stable, so a file of 50 MiB took 1,020 requests and 805 log syncs, one after another.

## Design

COPY reads at most 1 MiB of the source under that file's mutex, releases it, and passes the bytes to the `WriteMutation` of a WRITE. So quotas, recalls,
grace, change reports and the kernel client's guard apply without new code, and no thread has two files locked. The library sent eight such requests at once, until that [left a hole](../../bugs/client/refused-copy-left-a-hole.md).
The same file takes 60 requests and 53 syncs. [The timings](../../measurements/ordinary-programs.md) are with those of other programs.

| Option | Outcome |
|---|---|
| Share the blocks, as CLONE does | The store has no reference counts, and quotas count blocks. Not built. |
| One asynchronous COPY for the whole range | It needs CB_OFFLOAD, state that survives a restart, and a cancellation that unlocks wait for. Bounded requests need none of that. |
| A short count at the source's end, as Linux's server gives | My first plan. A call record stores no count, so the result of a COPY whose reply is lost in a restart would be unknown. With the RFC's NFS4ERR_INVAL, a request copies all or nothing. |

The mount answers `EOPNOTSUPP`, after which the kernel reads and writes, for one file, two groups, another kind of server, and a source that has shrunk.
It also does so with `shared_mappings`: after a copy the kernel drops whole pages of the destination, and a concurrent store beside the copied bytes with them.

## Cost

A Linux kernel client now copies 1 MiB for each round trip and sync, where it used to overlap reads and writes. That was tested, but not timed.
