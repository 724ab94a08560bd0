# The mount's semantics without FUSE

**Problem.** `FileSystem` had 100 methods in 13 files, and every one could reach all state. The fence and the revalidation called
`/proc`, libfuse and the clock directly, so their only tests needed root, a server and real time.

## Design

`src/posix` holds the state that decides what programs see, over five interfaces.

| Owner | Replaces | Uses |
|---|---|---|
| `PosixLockTable` | Two tables that each call site updated by itself, in five places | Nothing |
| `ProcessFence` | The decisions of `FenceFilter`, which now only translates requests | `ProcessInspector`, `FencePublisher`, `FileServer`, `Scheduler` |
| `CacheCoherence` | `Revalidator` | `KernelCache`, `ProcessInspector`, `FileServer`, `Scheduler` |

`FileServer` was not in the first plan. `client::File` is a concrete class over a socket, so without it no test could lose a lock
or report a change. Making the library's classes virtual would have cost its 260 ns fast path.

The handlers are eleven classes. Each names the services and the other handlers that it uses, and those dependencies have no cycle.
A common base class would have been shorter, but is the old class under another name.

The tests in `tests/posix` take 12 ms together. They prove only this project's model of the kernel, so every test of real mounts stays.

Not moved: the handlers still call `/proc` for hints about renames, links and appends, and still call `KernelFileSize` before their replies.

## Blocked tasks (fault 14.6)

Dropping or writing back a file's pages waits for requests to the mount, and so for a stopped client. 64 threads served all files, so
64 such files stalled a lock on an unrelated one. The tasks that read `/proc` or a caller's memory shared 3 and 19 queues, with the same flaw.

| Option | Verdict |
|---|---|
| A higher limit | Moves the fault. |
| Add a thread when all have been busy for some time | A thousand blocked tasks then delay the next one by a thousand such steps. |
| Asynchronous invalidation | The kernel has none: the notification's `write` waits for the pages. |
| **A thread for each queue that has a task; it ends after 2 s without one** | Chosen. Open files and calling processes bound the threads. |

The shared queues existed because one for each unlocking *thread* had grown the mount to 47 threads. One for each *process* does not,
and the threads of a process block on the same memory map anyway.
