# The server as witness for its own host's mount

Continues [witnessed-opens.md](witnessed-opens.md).

**Problem.** The mount's handoff took twice the library's, at the median (1.88 against 0.90 ms) and at the p99 (4.8 against 2.4 ms), and so set the close's p99.
I expected its request loop. But with four cores the ratio is simply the number of exchanges with the desktop: a program opens before it says which record it needs,
so the open's CB_WITNESS and the lock's CB_HAND_OVER run in series.

## Options

Before `open` returns, somebody other than the mount must know of it. Otherwise a removal after a crash cannot know whom to wait for.

| Option | Why not |
|---|---|
| Hand the whole file over at the open | The desktop would lose its ranges and its cache, and the wait would move to 3,000 people. |
| Answer at once. After a crash, removals and changes of the mode wait for every recent visitor | It works in a group too. But a host mount dies with its primary, and then nobody can rename a delegated file for 90 s. |
| The same, with a wait of only 1 s | A slow mount could lose an open file. |
| A mapped file in the data directory | A store into a page under writeback waits for the disk. And a device that fails takes the page cache with it, while the mount lives on. |
| **A mapped file in `/dev/shm`** | Chosen. It survives the process, and the machine's end takes the mount too. |

A group gains nothing: its successor is on another machine, and cannot tell a dead mount from one that is cut off. Its opens still take the earlier of the desktop and the commit.

## What it takes

The conditions for a witnessed open are unchanged, so that the existing fallback covers this witness too.

- **The memory can be missing** although the machine has not restarted: logind deletes a user's shared memory, or the server starts in another mount namespace. A durable record
  has the boot ID and a random number, which the memory repeats. After a mismatch in the same boot, all delegated files wait for the recent visitors.
- **A Unix socket does not prove the host,** because a proxy can forward it. The peer's process ID must be the one in the client's owner. That also excludes a mount in another PID
  namespace, which could outlive a container that has a boot ID of its own.
- **A second crash.** The memory is cleared only when the restored entries are durable, and takes no new one before that.

`spec/witness.pml` has 1,334,831 states with this, and fails without each of the three new safeguards. A quarter of the simulator's single-server seeds have clients on the host, and lose the
memory at a fifth of their restarts; 6,000 seeds found nothing. `core/host_mount_open_survives_kill` kills a real server with its log stalled.

[open-cost.md](../mount/open-cost.md) has the measurements.
