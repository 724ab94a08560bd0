# `link` gave `ENOENT` for an existing file (4.24)

**Found by.** An independent model tester of the mount.

**Symptom.** 155 of 2,042 links failed in a loop of `link` and `unlink`, beside a writer and a reader of attributes.

**Cause.** A reply with the new link count overtakes that of the UNLINK, and the kernel then decrements its copy to
0. A concurrent write makes it discard the next LOOKUP's attributes, and `vfs_link` refuses the file.

**Fix.** If a file has one link and has had more, a link's LOOKUP waits until a refresh has corrected the kernel's
copy.

**Test.** `mount/link-of-existing-file-fails`.

**Open.** An untraceable caller (`--untraceable`).

**Failed attempt.** A prototype refreshed such a file at every LOOKUP from outside the PID namespace, and the case
passed once. But each `stat` of a file that once had two links then took 3.4 to 5.0 ms instead of 0.16 to 0.47 ms
(three runs of 500 calls each, on a busy host). Programs that publish files by `link` and `unlink` would pay that
for all of them, so it was dropped.

**Cost.** For such a file, a read of /proc at each LOOKUP and a round trip for each link.

**Closed later.** The refresh now runs once after each return to one link, for links and for all untraceable callers. It follows a wait
for the inode's lock: a `stat` can see the new count before the unlinking thread has decremented the kernel's copy, and a refresh
at that time would be undone. `--untraceable` passes.

**A link whose LOOKUP precedes another thread's unlink (45.2).** Two processes linked and unlinked one file beside a `stat` loop, and 434 of 3,260 links failed.
No request of the link comes between that unlink and `vfs_link`, so the kernel must never take the new count before its own decrement. `LinkRemovalTable` knows the
files of pending removals, until the removing thread's next request about the file, or for 1 s after the reply. Meanwhile the mount makes the kernel discard each
reply's attributes; the program still gets those of a GETATTR. If the kernel needs a LOOKUP's size or mode, it gets a count that is too high by one, and no timeout.

| Version | Failed links | Beside a writer |
|---|---|---|
| Before | 434 of 3,260 | 79 of 1,388 |
| Hide only a count of 1; two removals in a row still take 3 to 0 | 43 of 5,799 | Not run |
| Hide any count | 0 of 5,992 | 2 of 2,387 |
| Also in a GETATTR that has waited for a refresh | Not run | 0 of 22,804 |

The other option was to hold those replies until the inode's lock is free. But a GETATTR's caller can hold that lock, and a `stat` would wait behind any write.

**That fix first hid a `chmod` too (50.1).** An independent model tester found 26 of 240 combinations of a change and a call wrong within that second: the kernel checked permissions in its old copy.
I had assumed that a LOOKUP always precedes the GETATTR. A GETATTR's reply is now discarded only if the kernel has its permissions, and a refresh gives it those first. A link's own GETATTR cannot wait for one, so it gets the higher count.

Beside a `chmod` on another mount every 5 ms, 0 of 5,180 links then failed, against 15 of 10,655 without that last step. A `chmod` between the refresh and the reply can still let the count through.

**Cost.** For that second, other threads' `stat` and `open` of the file send a GETATTR. While the kernel's count is too high, inotify misses the removal of the last name.

**Test.** `mount/link-during-unlink-of-other-name`.
