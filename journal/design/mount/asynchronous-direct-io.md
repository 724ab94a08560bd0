# Direct reads at a queue depth above 1

## Problem

One thread that keeps 16 direct reads in flight gets no more than with one. The kernel runs each Linux AIO or io_uring call of a FUSE
file to its end before it starts the next, unless the mount sets `FUSE_CAP_ASYNC_DIO`. I had guessed that io_uring would pass the
calls to its workers, and so scale anyway. On Linux 7.3 it does not.

## Both designs

Commit `5c0b773e` sets the flag. `fio --rw=randread --bs=4k --direct=1` on a file of 50 MiB, with a round trip of 0.5 ms, in reads a second.
One run of 1 s each, on three cores of a busy host:

| Reader | Without the flag | With it |
|---|---|---|
| Linux AIO, depth 1 | 1,285 | 1,387 |
| Linux AIO, depth 16 | 1,546 | 12,600 |
| io_uring, depth 16 | 1,473 | 15,400 |
| 16 threads with `pread` | 18,200 | 24,000 |

So the mount, the library and the server do scale, and the flag would gain eight to ten times. The roofline without it is one read for each round trip and thread.

## Why it stays off

The flag belongs to the connection, and makes writes asynchronous too. Nothing in a request shows that it is asynchronous.

| With the flag | Evidence |
|---|---|
| The parts of a write above 1 MiB arrive together. The later ones are not at the kernel's size, so an append writes them at stale offsets. | An AIO `RWF_APPEND` of 3 MiB after another mount's append left wrong contents in 10 of 10 files, and in 0 of 10 without the flag. With `O_APPEND` all were right. |
| The kernel sends no INTERRUPT for such a request, and a process's exit waits for it. | With the server stopped, a reader was still there 3 s after SIGKILL. Without the flag it had exited. |
| A write within the file holds no inode lock until its reply. `KernelFileSize` takes each reply as proof that no append is in flight, and that the kernel has raised its size. | By reading the code |
| The caller has moved on when the mount reads its system call, so another call's flags could place the write. | By reading the code |

Queueing the parts would fix the first. The others need a poll of `/proc` for each pending read, and a barrier after size changes where a
reply is enough now, which every ordinary record write would pay for.

Setting the flag only for `-o ro` was rejected: it keeps the second fault, and `mount -o remount,rw` does not tell the mount.
