# Administration and monitoring

## Problem

During a close the operator has three questions: who blocks this record, which desktop is slow, and
how do I get rid of it safely. The answers must not slow the close, and the two commands that change
state (recall, revoke) must not be reachable by clients.

## Transport

| Option | For | Against |
|---|---|---|
| Private RPC program on the NFS port | No second listener | AUTH_SYS lets any client claim to be root; slow listings would run on the event loops |
| Line protocol on a Unix socket, and HTTP for metrics | Smallest protocol | Two dispatchers, and the live page needs the same commands over HTTP anyway |
| HTTP on both a Unix socket and TCP (chosen) | One route table; a listener differs only in its access level | Depends on an HTTP library |

Access control is the file system's: the socket is 0600 inside the 0700 data directory. Commands
declare themselves read-only or privileged, and the TCP listener refuses the privileged ones. That
also gives cluster-wide inspection without a credential scheme. Remote recall and revoke were left to
ssh, rather than adding tokens that would travel in clear text.

Things that cpp-httplib 0.11 does by default and that had to be changed or checked:

- It can be built with `select`, which fails for descriptors above 1,023, and a server with 3,000
  clients has only such descriptors. `nm -D` shows that Debian's build uses `poll`.
- It sets SO_REUSEPORT, so two servers would silently share a monitoring port and Prometheus would
  scrape them alternately. Replaced with SO_REUSEADDR.
- Its queue of accepted connections is unbounded, which lets HTTP peers take the descriptors of NFS
  clients. The accept loop now blocks at 12 connections.
- `sockaddr_un` holds 108 bytes. The socket is named through `/proc/self/fd/N/`, so a long data
  directory works.

## One result, three presentations

A command returns one JSON object. Tables are derived from it (arrays of objects become tables, the
suffixes `_seconds` and `_bytes` select units), and the page calls the same commands. Replication and
backup therefore add a command with one function, and table and JSON cannot disagree. Client IDs are
hexadecimal strings, because JavaScript and jq round 64-bit numbers.

## Paths

The protocol core knows file IDs, and the store has no index from ID to name, since hard links make
it a multimap that every rename would have to maintain and log. Administration walks the namespace
instead, once for all IDs of a request, and caches the result. A cached path is resolved forward
before use, so a rename never shows a stale name.

## Audit log

The core reports revocations with mutexes held, so the observer only queues. Making the grant wait
for the audit record was rejected: a full disk would then stop lock service. The price is that a
crash can lose the latest events; an event that cannot be written goes to the server's log and
increments a counter that has an alert.

## Cost of large listings

Measured with 3,000 clients, 40,000 files and 150,000 locks, as whole `rangefs admin` processes, on a
32-core virtual machine that was busy with other work (so the times are upper bounds; two or three
runs each).

| Command | Result as a JSON tree | Rows encoded one by one |
|---|---|---|
| `locks` (150,000 rows) | 5.5 s | 3.3-3.5 s |
| `delegations` (40,000 rows) | 0.90-0.94 s | 0.71-0.79 s |
| Server's resident memory after all listings | 1,601 MiB | 299 MiB (179 MiB before the `locks` runs) |

The tree was a surprise: an insertion-ordered JSON object is a vector of pairs with const keys, so
each growth deep-copies its members, including a 150,000-row array that was added earlier, and each
administration thread's allocator arena kept its own peak. Truncating at a row limit was rejected,
because a script that reads `--json` would get an incomplete answer. Streaming rows to the socket was
rejected, because a slow reader would hold the server instance and so delay a failover.

In the same runs `status` and `metrics` took 15-20 ms, `clients` 75 ms, `contention` (which the live
page calls once a second) 45-100 ms, and `recall /` moved all 40,000 delegations in 0.5-0.6 s.
