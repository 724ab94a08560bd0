# Which kernel copies a mount must refresh

## Problem

Three guesses of 0.2.0 each gave wrong answers (`mount-file-size.md`, `mount-review.md`).

| Guess | Counterexample |
|---|---|
| A lock guards only descriptors that its process never locked through, at most 16 | With 20 open files, or after one lock in the data file, two mounts appended at offsets 0, 0, 10, 10, and a mapped store was lost. |
| The mount can reach its callers through `/proc` | From another PID namespace, a locked `RWF_APPEND` overwrote a record. |
| Pages need to be current only after a lock | `sendfile` copied old bytes for as long as the file stayed open. |

The first guess was also the expensive one: a GETATTR for each such descriptor at each lock, 5,822 of them in an
overloaded storm against 231 in a quiet one.

## The server says what has changed

The server knows which client has which file open, so it keeps, for each mount, the files that others have resized.

| Delivery | Result |
|---|---|
| The list in the result of LOCK, RANGE_GET, OPEN and WANT_DELEGATION | Not built. Four places, and each later kind of grant would have to remember it. Two of them are standard operations. |
| A callback at each change | Not built. A grant can overtake it, and an append to a log that 2,000 mounts have open would cost 2,000 callbacks. |
| One bit in SEQUENCE's status flags, and a request for the list | Chosen. Every grant is in some reply, so there is one place. The bit is set when the compound ends, because a parked lock is granted after the previous holder's last write. |

A lock costs no further request unless a size has changed. A local lock needs none either: its previous holder
unlocked before the reply that delegated the bytes. The list stays until it is acknowledged, so its request can
be repeated. It clears the bit when it is read, so a grant also waits for a list that is in flight, and a request that
timed out and executes late is refused by its attempt number.

A grant says nothing about another replica group. That group is asked, with one request for all concurrent locks, if
the locker has opened a file there or is younger than an open there, which it may have inherited. Waiting without a
limit would let one group's outage stop the others' locks, and the kernel has no "size unknown", so the wait ends after 1 s.
[Change leases](../cluster/change-leases.md) have since replaced that request.

## Setting the size without the caller's help

| Option | Result |
|---|---|
| `open_by_handle_at` | Not built: needs `CAP_DAC_READ_SEARCH`. |
| A descriptor of the mount's own root | Not built: `umount` would fail with `EBUSY`. |
| A lookup of a private name in the mount itself | Chosen. |

The name is in a private directory that the kernel caches for good, because a lookup in the root would wait behind a
blocked `rm` there. The path still needs the root's search permission, which would ask the root group. The mount
invalidates the root's attributes and then answers with the kernel's own copy, which the kernel discards. `/proc` remains
for a mount that was moved or detached. Each finished write makes the kernel discard a size that is in flight, so replies
to writes wait for a running refresh.

## Pages

| Option | Result |
|---|---|
| Drop the pages right after each `sendfile` | Not built. A page read does not say whether a fault or a `sendfile` caused it, and the drop races with the reader. |
| Cache pages only in shared ranges | Not built. A range can be refused, does not cover the size, and a stopped holder blocks writers for a lease. |
| A one-shot watch, which the writer's reply waits for | Chosen. One request before the first page read after each change. A stopped mount delays writers for 1 s, once. |

The first version disarmed the watch at any change. After `cp` onto the file, `sendfile` then returned nothing: the
truncation had set the kernel's size to 0, so no page was read and nothing renewed the watch. Changes of the size now stay watched.

Two mounts that have both stored into a file could wait for each other: each one's invalidation waits for its
write-back, whose reply waits for the other's invalidation. So a mount acknowledges early while it has a write-back in flight.

## Appends

The kernel splits a call at 256 pages or buffers, and sends the next part only after the reply to the previous one.

| Option | Result |
|---|---|
| Collect the parts, and append once | Not built. After a fault in the caller's buffer the last part never comes, and the earlier ones were acknowledged. |
| Extend the file by the total, then fill it | Not built. `tail -f` would read zeros. |
| The server holds back other appends until the last part | Chosen. Each later part names its expected offset, so a lapsed hold gives a short count instead of a mixed record. |

The same condition serves a write whose flags are unknown: while its offset is the file's size, an append and a `pwrite` are the same.
Otherwise nothing tells them apart until the call is repeated with a new size, so it fails with `EINTR`.
