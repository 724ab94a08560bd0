# A test's restart of the server waited for that server

`mount/shared-flock-on-unreadable-file --delegated` hung once, until its timeout of 400 s.

**Cause.** The script had a file of a mount open, killed the server, and started it again. The new process closes its copies of the descriptors
before it executes the program, and each close is a FLUSH. That needs no server, unless the mount is just returning a delegation of the file: then it
waits for the server, as the manual says. The script was in `vfork`, so its own timeout could not end it.

**Wrong guess.** Sixteen combinations of delays in proxies did not repeat it, because a proxy still delivers the killed server's last reply.
With a delay of 100 ms and the proxy killed too, the first run hung.

| Option | Result |
|---|---|
| `close_range` with `CLOSE_RANGE_UNSHARE` in a new thread | Not tried: by reading, the kernel still copies and closes the first 64 descriptors. |
| A thread with its own descriptor table, created before the first mount, starts the processes | Used for the fault tests. The forced run passes. |
| The server's next process is created in advance, and stops itself | Used in the two C++ tests that restart a server with open files. The others keep their descriptors in agents. |

A trace of each process that the 393 cases with mounts start found no other one that inherits such descriptors while the server is down.
