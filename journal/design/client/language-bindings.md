# C API and Python package

## Binding technique

| Option | For | Against |
|---|---|---|
| pybind11 or a CPython extension | Lowest call cost; signal checks are one call | One build per interpreter; `pip install` needs a compiler and all build dependencies |
| ctypes over the C API (chosen) | Pure Python, works in any virtual environment, and exercises the C API | Microseconds per call; no range checks on integers |

ctypes truncates silently: `lock(-1, 1)` would lock the last byte of the offset range, and a path
with a NUL would name another file. The package checks both before each call.

## Interrupting a wait

A ctypes call cannot be interrupted, so Ctrl-C would do nothing while waiting for a lock.

1. Retrying `rangefs_lock` with a 50 ms timeout was the first idea. Each timeout gives up the
   position in the queue of waiters, so a Python program would starve on a hot record.
2. A callback from C that asks Python whether to stop does not work: the signal handler raises inside
   the callback, and ctypes prints and discards exceptions there. For the same reason the directory
   listing, first written with a visitor callback, now returns an array: an interrupt would have
   dropped a name without an error.
3. Chosen: `rangefs_begin_lock` returns a request that stays queued while Python waits for it in
   50 ms slices. A local grant completes inside the call.

## Who owns a lock

With POSIX semantics (one owner per file object), two threads in `with file.lock(...)` on the same
record both enter, and leaving an inner block unlocks part of the outer one. Both lose updates
silently. One owner per thread fixes only the first. Each `Lock` is therefore its own owner, taken
from a free list per file so that the server's state stays bounded by the number of locks held at
once. The failure that remains, locking the same bytes twice, blocks visibly.

## fork

A child inherits the parent's delegations as memory, and could grant a lock that the parent also
grants; its exit handler would also destroy the parent's session through the shared socket. Python's
`multiprocessing` forks by default, so this is an ordinary mistake. Handles carry a generation that a
`pthread_atfork` handler increments, which costs one comparison instead of a `getpid` call.

## Cost

`with file.lock(...)` under a delegation takes 4.3-4.6 us (six runs of 100,000 on a busy 32-core
virtual machine), against 1.9-2.4 us for a pair of `fcntl.lockf` calls on a local file and 67-245 us
for a lock at the server on loopback. An extension module would be faster, but at 200 locks a second
4.5 us is 0.1% of a core, so it was not built.
