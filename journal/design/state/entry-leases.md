# Entry leases

## Problem

`ls -l` of 10,000 files on a mount sent 2.0 requests for each file, every time: one LOOKUP for `statx`, and one for `getxattr`.
READDIR had returned the same attributes a moment earlier. Two caches of them had been removed, because each could answer a `stat`
with attributes from before another client's change ([mount caching](../mount/mount-caching.md)).

The manual promises that a call sees every change that has returned on any client. So a `stat` must either reach the server after
it began, or the server must hold back changes for as long as the mount may answer by itself. There is no third way.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| A third part of a [directory lease](directory-leases.md): the attributes of all its files | A file does not know its directories, so each write would need a search of its links. One file in use would void the whole directory. A stopped mount would delay writes by 0.5 s, and so would each restart. |
| Lease the files of every READDIR | `find`, `rm -r` and a job that lists its input would take leases that only cause recalls. `find` and `du` read the whole directory first, so its first leases would expire unused. |
| A short lease without a recall | `ls -l; touch file` would wait for it, and `rm -r` once in each directory. |
| A short lease on a batch of files, requested by the first lookup after a listing, with a recall | Chosen. |

## Design

- The mount remembers the order of a listing's names for 2 s. A lookup of one of them sends LEASE_ENTRIES for it and the next 63.
  Later batches have twice as many names as the previous one had hits, from 8 to 512, so a program that examines names in another order leases little.
- The lease is on the file, not on its directory. Each change of a file's names also changes its link count or its change time, and
  holds its mutex. So one step of `apply_mutation` covers names, data and attributes. Without a current lease anywhere, that step is one load.
- The holder's own changes are recalled like any other. That costs a round trip once for each listing, and the mount needs no
  invalidation in any of its handlers. A recall makes it forget the listing, so `rm -r` and `chmod -R` take one lease in each directory.
- The recall is CB_RECALL_DIRECTORY. A grant that it overtakes is stored into a listing that nothing refers to any more.
- The lease is 50 ms and is never renewed: the next batch needs a request anyway. That bounds what a stopped mount costs a change, and what a
  crash adds to the first change of a file. A planned switchover adds it only if a lease is current.
- A file that any client has open for writing, or under a write delegation, is not leased. Its writer would wait for a recall, and the close must not wait for a listing.

`spec/entry_leases.pml` holds in 272,300 states, and fails without each of four safeguards.

## Results

One server and one mount over loopback TCP, on four cores of a busy host, one run each. Trust the counts.

| Job | Requests for each file, before | After | Seconds, before | After |
|---|---|---|---|---|
| `ls -l` of 10,000 files | 2.004 | 0.006 | 2.37 | 1.16 |
| The same again | 2.003 | 0.005 | 1.72 | 1.07 |
| `du -s` of them | 1.003 | 0.004 | 1.05 | 0.38 |
| `tar -c` of 10 directories of 50 files | 8.4 | 6.4 | 0.48 | 0.48 |
| `rm -r` of those and a git repository of them | 8.06 | 8.26 | 1.09 | 1.87 |

Three more runs of each version in turn, under a heavier load: `ls -l` took 3.43, 2.43 and 2.17 s before, and 2.22, 0.90 and 1.17 s after,
with 0.010, 0.006 and 0.006 requests for each file. Against a server of 0.4.0, the new mount sends 2.004 as before.

The roofline is one READDIR and one batch for each 512 files, or 0.004. The remaining time is the kernel's requests to the mount, which
has no entry timeout. `rm -r` pays for its useless lease in each of some 230 small directories; its time is that of its syncs, on a shared disk.

## Limits

- Files that are open for writing still cost a request for each lookup. That is the roofline of the promise, unless their writers wait.
- `git status` and the receiver of `rsync` examine names without listing them first, and stay at 1.1 to 1.2 requests for each file.
- For 100 ms after another client has changed the directory, its own lease is withheld, so each path through it sends one request. A listing of 400
  new files took 406 requests within that time and 4 after it. The first test of the count ignored that, and passed only on a slow host.
- The lease counts from the sending of the request, so a round trip of 45 ms or more leaves nothing of it.
- With `--delegate-to-all-clients` none is granted: a kernel client with a write delegation changes a size without a request.
- A member of 0.4.0 that succeeds a newer primary does not wait for these leases. It would have to accept a change within 45 ms of its predecessor's last grant.
