# Without `tcp_diag` the server refused every local TCP client (13.7)

**Cause.** An exact lookup of a socket gives `ENOENT` both for a closed socket and for a kernel without the module.

**Fix.** A server with a TCP listener asks for a dump that selects no socket, whose status tells the two apart, and refuses
to start on an error. The kernel loads the module for that request if it can.

Reading `/proc/net/tcp` instead would be a second source of identities, and scans all sockets on an event loop.

**Tests.** The case of 13.7 denies the netlink socket with seccomp, and fails on 0.4.0.
