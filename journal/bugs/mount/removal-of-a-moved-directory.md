# A removal emptied the descriptors of a moved directory (4.4)

**Found by.** A reading of [the earlier fix](dead-inode-of-a-live-directory.md).

**Cause.** After a successful RMDIR or RENAME, the kernel marks the inode that it had looked up as dead.

**Fix.** EXPECT_DIRECTORY names that directory. Under the namespace mutex, the server refuses the change if it
exists elsewhere. The mount replies `ESTALE`, and the kernel resolves the path again. A VERIFY would not be atomic
with the change.

**Tests.** `mount/removal-spares-moved-directory`, also against the 0.3.0 server, and
`mount/live-directory-looks-empty-after-rmdir-race --descriptor`.

**Cost.** A new negotiated operation. If a move also races with the call's second attempt, the call failed with
`ESTALE`, until [4.25](estale-from-a-rename-over-a-moved-directory.md) was fixed.
