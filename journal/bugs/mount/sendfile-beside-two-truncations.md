# `sendfile` returned zeros beside a remote and a local truncation (62.6 and 62.11, remainders)

**Found by:** The model that fixed [a deadlock](short-page-read-blocked-truncation.md) of the first fix. In a forced case, `sendfile` returned 4,096 bytes of a last page that had 8, or `ETIMEDOUT`.

**Cause:** The kernel takes no size during a local truncation, which after its reply waits for the pages that are being read. So the read of the last page gave up after two ignored reports.

**Fix:**

| The local call | The read |
|---|---|
| Awaits the server | Waits too, also for the last page with data. The call does not need the page yet. Its reply has the size from a further GETATTR whenever a writer was released beside it, and not only if the file had grown. |
| Has its reply | Fails with `EINTR`, which lets that call end. The last page with data fails only if `/proc` shows its caller in `sendfile`, `splice` or `copy_file_range`. |

**What remains of 62.6:** In the second row, once the reply has a new size, `fuse_do_setattr` keeps `FUSE_I_SIZE_UNSTABLE` until `invalidate_inode_pages2` has had the page's lock. With that flag, `fuse_change_attributes` and `fuse_read_update_size`
ignore a lower size, and no notification gives one. The server no longer has the bytes. So the reply is either a page with zeros or an error, and no FUSE error makes `filemap_splice_read` try again.
An error gives a mapping SIGBUS for bytes that exist, and one page serves both kinds of reader. The zeros therefore remain for an untraceable caller, and beside a mapping's fault.
A server that asked each mount before it truncated would avoid the state, at a round trip for each truncation and only for mounts that answer. That was not built.

I first claimed that the mount alone has no fix. A second model refuted that, from reading: `fuse_do_setattr` waits for pages only if the reply changes the size. The mount could reply with the kernel's present size, and refresh it afterwards.

**Failed attempt:** Commit 42352a92 does that for a shared file that is open for reading, and the open case passed. But the rule must apply to each such shrinking, because the page read can begin after the reply.
With no other client active, `ftruncate` to 0 and an append then left a wrong file position in 699 of 1,000 rounds, against none before (one run each). Refusing those appends with `EINTR` would fail correct programs as often.
A `sendfile` after the `ftruncate` also had the old size in 506 rounds; a drop of pages before the reply, which the prototype lacks, should prevent that. It would not cover `FALLOC_FL_ZERO_RANGE` or `copy_file_range`.

A local disk has a similar fault: on ext4 and tmpfs, a `sendfile` of 4,096 bytes into a pipe and then a truncation to 8 delivered 4,088 zeros. But there the `sendfile` has to begin first.

**What remains of 62.11:** With `shared_mappings`, a larger size of a file that is open for reading and writing. Only a store of at least one byte raises the size, and a write-back would take that byte for a program's. A store into a page past the real end would avoid that. I rejected it from reading: pages that are read under too large a size do not record which bytes the kernel may zero later, so a write-back could send those zeros.

**Cost:** A mapping of the last page also waits for a local call that awaits the server.

**Tests:** `mount/sendfile_beside_two_truncations`, also with `--empty`, `--answered` and `--past-end`; each failed before. It is open with `--answered --untraceable`.
`mount/size_is_stale_during_pending_truncation --shared-mappings` is open.
