# `stat` showed a size and times that a failover then undid (29.1)

**Problem.** [Reads](read-of-uncommitted-write.md) wait for the log, but GETATTR, VERIFY, READDIR and LEASE_ENTRIES answered from the store's memory.
Each open has a GETATTR, and each write changes the times, so a plain wait would put the log into opens and handoffs.

| Option | Verdict |
|---|---|
| Wait for the file's last change | In the last run below, 5,406 of 32,155 queries would wait. |
| Wait for the last change of size only | The times, the mode and the link count can still be undone. |
| Return the durable size too | A mount refreshes its size when it is told of a write, which is before that write is durable. It would keep the old size. |
| **Leave out pending stable overwrites, and wait for any other change** | Chosen. |

**Fix.** A stable write has no reply until it is durable, so a query may be ordered before it. The file's state lists such writes with the times and
the space that they replaced, if they change neither the size nor the mode. A query steps back through them, and waits for what remains.
It does not step back past a position that its compound waits for anyway, so a writer sees its own write, and a new delegation the current times.

- The change attribute stays the latest. It never repeats after a crash, and caches of data depend on it.
- An unstable write has been acknowledged, so other clients must see it, and wait. Its writer does not.
- An entry lease waits for the last change, because the end of a write recalls nothing.

**Counts.** One run each, with temporary counters in the server, on two cores of a busy host.

| Workload | Queries | Left out an overwrite, or needed no further wait | Waited |
|---|---|---|---|
| `close.toml --scale 0.03` | 6,999 | 0 | 0 |
| `close-heavy-writes.toml --scale 0.03` | 6,998 | 4 | 0 |
| `close-mounts.toml --scale 0.1` | 2,567 | 0 | 0 |
| `mount-updates.toml`, 16 processes on 20 sparse files | 32,155 | 5,360 | 46 |

**Cost.** An open or a `stat` waits for one sync if it meets a pending extension, truncation, change of attributes or another client's unstable write.
A directory's `stat` waits for its last new or removed name, as a lookup in it already did.

**Two remainders,** found by an independent model tester of this fix.

- 49.1: The exemption of a client's own unstable writes covered every later change but one of data, such as another client's `chmod`. It now ends at the last such write, and starts again after any other change.
- 49.2: `NFS4ERR_STALE` for a removed file waited for nothing, so a mount showed a removed working directory that a crash brought back. It now waits for the end of the log.

**Tests.** `UncommittedReadTest`.
