# Mappings after a revocation

All mappings of a kernel inode share its pages, `mmap` sends no request, and a page read can fail only with SIGBUS. 0.4.0 guessed
who might store, from `/proc` and from which descriptions had read a page. A wrong guess showed revoked stores under a lock (3.22), and a
right one killed bystanders (1.9, 14.4).

## The server revokes the mount (3.22)

| Option | Result |
|---|---|
| Refuse all page reads while a lost read-write description is open | Exact, but `cp` and every new mapping of that file fail until the last revoked program ends. |
| Give the file a new node ID, and so new pages | Chosen, with the first rule for the old inode. |

The next open that finds a lost read-write description detaches the inode, and fails with `ESTALE`. The kernel repeats the LOOKUP,
and gets a new node ID. Doing it at the open, on the request loop, needs no lock against a concurrent open.

It happens only if all descriptions of the inode are lost. Two live inodes of one file would not see each other's sizes and pages.

## `admin revoke --pid` (1.9)

The bystanders' descriptions stay valid, and their mappings share pages with the revoked process. A new node ID does not help them.

| Option | Result |
|---|---|
| Refuse page reads | The fault itself. |
| Delay page reads | The waiting read holds the page's lock, so the revoked process hangs too, and never closes its file. Not built. |
| Serve pages, discard stores, grant no lock | Chosen: `StoreFence`. |

Only a lock that is granted after the revocation can cover bytes that the revoked lock guarded. So no lock holder on the mount
sees a revoked store. The fence ends with the mount's, after a last drop of the pages. A reader without a lock can see stores that
never reach the server, as on a full disk. Discarded stores are reported with `EIO`, like the writes that the mount refuses meanwhile.
A mount without `shared_mappings` does none of this.

## Executables and libraries (14.4)

A revocation ends every open, also the one behind a running program's code, and drops its pages. The mount now opens such a file again,
with the opener's credentials, and serves page reads through that open. It does so at the revocation and not at the first fault, since
the server deletes a replaced executable that nobody has open.

A lost lock can have guarded any file, so the read must not return data that the lock would have excluded. An executable is exempt.
A library cannot be told from a private mapping of data, so it is served only if its description has had no lock, and the file's change
attribute after the read is still that of the open. The modification time would survive a `chmod`, but a client can set it.

**Tests:** `mount/next-holder-reads-revoked-stores`, `mount/process-revocation-kills-bystander`,
`mount/revocation-kills-unrelated-executable`, `PageRevocationTest`, `ProcessRevocationTest.StoresAfterwardsReachNoLockHolder`.
