# One set of possible sizes, and a barrier after each refresh (3.10, 14.1)

**Problem.** A WRITE request has no per-call flags, so for an untraceable caller an `RWF_APPEND` and a `pwrite` at the kernel's
size are the same request. The mount had two histories of that size. One was a superset that only writes pruned. The other held the
last 64 sizes exactly, and so could miss one. Under a lock it guessed `pwrite`, and an append then overwrote what another client
had added outside the lock. A shortcut also took every small write through `O_APPEND` at the kernel's size for an append, without
reading the flags of a traceable caller (14.1).

**Design.** `KernelFileSize` has one superset. An append holds the inode's lock from the choice of its offset to its end, so
a size that a refresh has replaced stays in the set until another call has held that lock. After each refresh the mount causes such a
call, a REMOVEXATTR. A write whose offset is in the set is sent as a conditional append, and fails with `EINTR` if the size differs.

| Option | Result |
|---|---|
| Fail under a lock, without a barrier | Rejected by reasoning: the update of a record that another client has just appended is at a former size, and would always fail once. |
| The round waits for the barrier | Rejected by reasoning: a write holds the inode's lock while it waits for another mount's round, so two appenders would wait for each other. |
| Only the grants to the file's users wait, for at most 1 s | Chosen. A late barrier causes a needless `EINTR`, never a wrong offset. |
| A barrier also while a write is unanswered | Rejected by reasoning: behind a blocked write it would block the file's parallel writes. That write's reply proves the same. |
| Ask the kernel for its size when the write arrives | Unsound: a late reply can change it after the append was positioned. |

Three more sources of sizes turned up in `fs/fuse`:

- The kernel can discard any LOOKUP's size, so a closed file has several possible sizes. 0.4.0 assumed the last. A writable open
  without `O_APPEND` now refreshes such a file, and the first lock then needs no second refresh.
- Each of several parallel writes raises the size to its end whenever its caller runs again. 0.4.0 kept only the last end.
- An atomic `O_TRUNC` zeroes the size without a request, after the OPEN and so after appends that followed the truncation. A first
  version only took every `O_APPEND` write for an append from then on, and I guessed that the rest was a window of microseconds. But
  `mount/append-beside-truncating-open` showed an `RWF_APPEND` before the end in each of three runs, one of them on 0.4.0. Keeping 0 in the set
  would fail a `pwrite` at 0 for as long as the truncating descriptor is idle. So atomic `O_TRUNC` is off: the kernel sends a SETATTR under the
  inode's lock, and the open has no truncation of its own. That costs a round trip for each truncating open of an existing file.

**Moved mounts.** Holding other appends for 5 s after each part of 256 bytes is harsh, so a moved mount finds its path in
`/proc/self/mountinfo`. Only a detached one holds them.

**Tests.** `KernelFileSizeTest`, `AppendTest`, `mount/moved-mount-interleaves-appends --buffers`, also with `--detached`.

**Cost.** Not timed. Each refresh of a file with a writable descriptor adds two FUSE requests and no round trip. Each small `O_APPEND`
write adds a read of `/proc/TID/syscall`.
