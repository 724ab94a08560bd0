# One path for the library's mutations

**Problem.** Each call opted in to the fence: five checks, four ways to register with the barrier, a stamp, and a
thread-local scope for the C API's calls on paths. A new call that omitted them compiled, and was not fenced. One existing
request had neither: the reset of times after an exclusive creation on other servers.

**Options.**

| Option | Result |
|---|---|
| A base class for modifying requests, whose constructor takes a token | Nothing stops a plain `Request` from encoding a WRITE. Three of the modifying requests also have another base, and OPEN modifies only sometimes. |
| A token that ends its mutation in its destructor | Tokens are copied into timers and lambdas, so the end would depend on their lifetimes, and it starts work in the cores. |
| The builder accepts a modifying operation only from a token | Chosen. It lists the harmless operations, so a new opcode needs a token until someone decides otherwise. |

The token marks the call as fenced while it encodes, and the session then fails it: one check for all requests. That
replaces the cancellation that the barrier used to plant in requests without a file.

Two exemptions are named in the code: dry runs, and resends of acknowledged writes, which fencing discards. Whether an OPEN
creates is known only at run time, so there the builder asserts.

The C API's calls on paths moved into `Client`, where they pass their stamp as an argument.

**What stayed.** Three kinds of mutation. Treating a whole truncating open as an ordinary one would deadlock after a loss:
an abandoned mutation holds back releases, and the open's own CLOSE is a release. A change of attributes by handle had
registered twice, and needs only once.

**Cost.** The fast path reads the same fields as before.
A delegated lock, cached 4 KiB read and unlock through the C API, with both libraries in turn on a loaded host (thread CPU
time, best of 20 batches, in ns):

| Library | Runs | Median |
|---|---|---|
| 0.4.0 | 277, 291, 275, 243, 290 | 277 |
| With tokens | 256, 267, 251, 281, 363 | 267 |
