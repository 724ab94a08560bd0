# Opening a name that is being replaced

**Problem.** While one client renamed new versions over a name, `open` on another mount failed with `ESTALE`: 4 of
13,729 times in 20 s. FUSE looks a name up and then opens the inode, and the kernel repeats the pair only once.

| Option | Why not |
|---|---|
| The mount opens by name at the second lookup | Fixes `open`, but not `stat`, `chmod` or `truncate`. |
| Keep the replaced file for all clients | The Linux client opens by a cached filehandle and relies on NFS4ERR_STALE to notice the new file. It would read the old version. |
| Keep removed files too | `rm` on a full disk would free nothing for a while, and a repeated lookup there gives a true `ENOENT`. |

**Chosen.** A regular file that RENAME replaces stays for 2 s, for clients that negotiate it. A system call that
had already found it then acts on it, as on a local file system. This is right only because the mount's name cache
is exact, so that no *later* call finds the old file. The same run gave 0 errors in 13,049 opens.

LOOKUP and GETATTR in one compound had the same race, for every client and file type. GETATTR now falls back to what the
LOOKUP saw.
