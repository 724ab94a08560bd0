# `getcwd` failed after a repeated `mkdir` of a moved directory (4.19)

**Found by.** A reading of [the earlier fix](getcwd-after-a-directory-move.md).

**Cause.** The second LOOKUP looked like the kernel's retry of a failed move, and got a new node ID. It was a
revalidation, so the kernel unhashed the working directory's entry.

**Fix.** The kernel never retries the last component of a call that changes names (`filename_create`, fs/namei.c),
so the mount compares the name with the call's path. If it cannot, the new node ID is provisional. A revalidation
forgets that ID at once and repeats the LOOKUP, which then gets the earlier inode.

**Tests.** `mount/getcwd-after-mkdir-of-moved-directory` with `--repeat`, `--untraceable` and `--concurrent`.

**Open.** For an untraceable caller the attempt leaves a window: `getcwd` fails between those two LOOKUPs. A
revalidation and a first LOOKUP are the same request (`fuse_lookup_init`), and without the new ID a real retry gives
`ESTALE`.

**Cost.** The LOOKUP after a new node ID can wait 1 ms, because it can overtake the FORGET.
