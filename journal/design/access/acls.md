# POSIX ACLs and extended attributes

The firm could not give two teams different rights, and `import` had to narrow the mode of each file with an ACL. The constraints: a file
without an ACL pays nothing, and no cache anywhere, also in a mount of 0.4.0, bypasses a changed ACL.
[The mount's part](../mount/acls.md) has its own entry.

## Where they are stored

| Option | Result |
|---|---|
| In the row of the `FileMetadata` | Every write logs that row again, so an ACL of 8 entries would add 96 bytes to each. Rejected without a run. |
| A typed table | Record tables are in no named snapshot and no backup. Each of those, the version archive and the replica copy would need code. |
| **Child row 2 of the file** | Cookies start at 3, so the ID was free. Snapshots, backups, replication and deletion treat it like the target of a symbolic link. Only the two listings of a view had to skip it. |

The index attaches the ACLs to the `FileMetadata` as two shared pointers, null for most files, so no permission check needs a second lookup. All of a file's
attributes share the row, which a change rewrites: at most 76 KiB. They are held in memory, hence the limit for a store.

Readers see a mutation's operations one by one, and a search check takes no file mutex. With the mode in one row and the ACL in another,
`setfacl -m u:bob:rw` on a 0600 file would for a moment give mode 0660 to the owning group. Narrowing the mode first would deny wrongly for that moment.
So the ACL, which contains the mode's bits, decides alone while it exists. A new one is put before the mode, and a removal after it.

## Clients that know only modes

A mount of 0.4.0 answers a lookup from its directory cache once the kernel has checked the mode. With mode 0755 and `user:bob:---`, Bob would reach the
cached subdirectory, and open its files by handle.

| Option | Result |
|---|---|
| Grant such a client no lease below a directory with an ACL | Setting an ACL would have to recall the location of every child, also in other groups. It cannot protect a FIFO or a socket, whose open sends no request. |
| **Report a narrowed mode** | One condition in `get_attributes`. Every check of the old mount then errs toward denial, and the existing recall of a directory's attributes suffices. |

The cost is that such a mount denies users whom the ACL allows. The volume map uses the same mode, so a group of 0.4.0 that ignores or drops the
`acl` member also errs toward denial. A replica group needed nothing: its oldest member serves, and refuses the new attributes and operations.

## The wire

| Option | Result |
|---|---|
| The library reads the NFSv4 `acl` attribute | It has no mask, so `chmod` and `getfacl` would lose entries' permissions. |
| A request of its own | The mount would need a round trip for each path component. |
| **Two private attributes, omitted if empty** | They travel with every GETATTR. A file without an ACL costs one more word in the request's bitmap, and nothing in the reply. |

The kernel client's `acl` attribute is a view. The conversion to POSIX evaluates the entries for each class, and applies a denial to everyone whom it can
concern. `fuzz_acls` compares both directions with a direct evaluation of RFC 8881, for 3 users with 8 sets of groups each. The first version
ignored a denial that names the owner's ID; writing that oracle showed it, and the conversion now gets the owner.

A restore into a running server first set both ACLs of every file, so a server of 0.4.0 refused it (case 15.7). It now sends only an ACL that differs.

## The close

`workloads/close.toml --scale 0.02`, without slow or paused desktops, with `files.has_acls` and `files.owner_uid`. Three interleaved runs of 400 handoffs each, on 3 cores of an overloaded machine.
The clients ran as root, so the ACLs travelled and the kernel fetched them, but the server skipped their entries.

| Files | Handoff p50, µs | p99, ms | p50 of the 44 through the mount, ms | Round trips for each |
|---|---|---|---|---|
| Plain | 777, 816, 851 | 5.2, 6.5, 21.4 | 1.48, 1.41, 1.61 | 3.4 |
| With ACLs | 672, 684, 702 | 5.9, 2.7, 3.1 | 1.46, 1.11, 1.34 | 3.4 |
| Another owner | 524, 687, 710 | 2.3, 3.0, 3.6 | 1.29, 1.40, 1.33 | 3.4 |
| Both | 634, 683, 830 | 3.2, 2.7, 11.1 | 1.58, 1.39, 2.07 | 3.4 to 3.5 |

The noise exceeds any effect: ACLs add no round trip, but these runs cannot confirm the target of 10%. That needs the full size on a quiet machine.

## Linux, not the POSIX draft

Linux skips the ACL if the mask is empty, so a user with `user:bob:---` then gets the bits of others. The mount's kernel decides so whatever the server does,
and the server follows it. An NFSv4 ACL that would give an empty mask gets the bits of others as its mask, so that its denials hold.

Two groups' entries do not add up: `r` from one and `w` from another allow no `O_RDWR`. A mask of allowed access cannot express that, so
`check_access` became the evaluation, and `get_allowed_access` calls it for each bit.
