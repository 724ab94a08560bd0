# A late reply restored an old size

**Found by:** An independent model tester of the mount. After `fchmod` or `link` raced another client's append, up to
119 of 500 locked stores vanished.

**Cause:** The kernel applies SETATTR and LINK replies even after a newer size, and then drops stores past the old one.

**Fix:** These replies carry the size that the kernel already has. The caller can still be preempted between the reply
and its effect, and it holds the inode's lock until then. If a refresh finds another size meanwhile, the mount calls
`removexattr` on its private path of the file, which waits for that lock, and refreshes again. A truncation or
`fallocate` of a shared file marks the size stale, because the kernel refuses sizes during both.

**Tests:** `mount/withheld-reply-restores-old-size` forces the late reply. The slow `mount/setattr-reply-restores-old-size`
can also meet a preempted caller. Both run with `--link` too.

**Cost:** One round trip at the next lock after such a truncation, and two more if the size has changed since a SETATTR.

`mount/preempted-caller-restores-old-size` forces the preempted caller, by withholding the mount's reply to the kernel. Without the wait
for the inode's lock it fails, while the case with the late reply passes.

**Regression.** The barrier for appends (3.10) also takes the inode's lock after a refresh. If it arrived before the refresh's check
for an unfinished call, it erased the record of that call, and nobody refreshed again. With 10 copies on 4 CPUs,
`mount/setattr-reply-restores-old-size` lost one or two stores in 11 of 40 runs, and 0.4.0 in 0 of 20. `KernelFileSize` now remembers
that such a call has ended until a later refresh succeeds: 0 of 40. `KernelFileSizeTest` forces that order.
