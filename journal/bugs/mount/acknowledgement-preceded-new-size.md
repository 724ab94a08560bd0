# A change was acknowledged before the kernel had its size (62.11)

**Found by:** An independent model tester of the core. Beside a local `fallocate`, over half of the unlocked copies of a record that another client had just appended returned 0 bytes.

**Cause:** An update that a local call defers or can undo left its round at once, so that [two truncating mounts](mount-lock-during-a-resize.md) would not wait for each other.

**Fix:** It stays in the round while a writer waits. It leaves early only if a local call that changes the size or data has waited for 50 ms plus two refreshes, because that can be such a cycle.
The first version still lost 2 of 300 copies in about one run of eight, which led to the second cause of [62.4](copy-under-lock-missed-append.md). Then 48 runs passed.

**Rejected:** The server could find the cycle exactly, and release one of the two calls. But it cannot tell whether the other mount has dropped its pages by then.

**Tests:** `core/size_is_stale_beside_local_change`, also with `--chmod`.

**Cost:** Two mounts, one of them 10 ms away, made 142 truncations of one file in 4 s instead of 333 (one run each, on a busy host).

## Beside a call that has waited for 50 ms

The writer is then released, and `sendfile` missed its append until the local call had ended.

**Fix:** The kernel ignores all attributes during such a call, but `FUSE_NOTIFY_STORE` raises its size all the same. Before it releases the writer, the mount reads the file's last byte,
stores it, and drops the pages. The reply to a truncation would lower the size again, so after such a store it carries the size from a further GETATTR.

**Rejected:** Storing a zero needs no read. But the kernel marks a page as current if the stored byte is its first and the file's last, so a concurrent reader could get that zero.

**Cost:** One round trip more for that writer, and one for that truncation.

**What remains:** A smaller size, which no notification can give. And a file that can be mapped for writing, whose write-back would take the stored byte for a program's.

**Test:** `mount/size_is_stale_during_pending_truncation`.
