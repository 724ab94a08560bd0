# Opening a file with its lookup

## Problem

The kernel sends LOOKUP, then OPEN, and each was a round trip. A LOOKUP does not say what it is for, and `ls -l`
must recall nothing.

| Option | Why not |
|---|---|
| Cache the names of files | The kernel would ask for the attributes instead, and a permission check looks the same as `stat`. |
| Answer the OPEN locally, and open with the first lock | A refusal or a removal would show after `open` had returned. |
| Always read the system call from `/proc` | The read waits until the caller sleeps, on the one thread that serves all jobs. It is used only where a round trip takes 1 ms. |

## Chosen

The mount predicts by process: an open adds 1, a lookup without one subtracts 2, within -4 and 4. While that is
positive, the LOOKUP is sent as an OPEN by name, and the file waits for the kernel's OPEN. Counting by thread would
miss each thread's first open, and in the close 480 threads share 2,600 handoffs.

A wrong guess must be harmless, and a LOOKUP can hold the directory's lock. So the server refuses this OPEN
instead of recalling or waiting, does not audit a refusal, and the mount closes an unused file within a second.
That needed opens for writing to recall nothing, which the handoff wanted anyway.

With a warm path, `open` fell from 2 requests to 1. It also ended an `ESTALE` from `open(O_CREAT)` of a name that
another mount keeps removing: the kernel repeats a path only once, and the second file could vanish too.

## Files that the mount has open already

I expected 8 FUSE requests for each update. The close has 0.83 more GETATTRs for each open, because most files are
open in another job. Then the LOOKUP's attributes must not be cached even for a tick, or that job's `fstat` could
return them. The kernel asks again, and no field tells this from an `fstat`.

| | Requests for such an open |
|---|---|
| LOOKUP, GETATTR, OPEN | 3 |
| OPEN by name, GETATTR, and a CLOSE of the redundant open | 3, one in the background |
| LOOKUP, VERIFY of the remembered filehandle and OPEN in one compound; GETATTR | 2 |
| The same, with `/proc` showing that the caller is still in `open` | 1 |

## Overload

FUSE requests for each update, with 60 jobs and 2,600 handoffs in 1 s, one run each. The overloaded mount slept after each request.

| | 0.2.0 | Now |
|---|---|---|
| Keeping up | 8.43 | 8.19 |
| Overloaded | 11.67 | 9.28 |

The rest of that growth is the kernel's: every thread that meets an expired directory asks for itself, for as
long as the first answer is queued. The mount answers those from its cache.
