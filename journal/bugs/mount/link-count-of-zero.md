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
at that time would be undone. `--untraceable` passes. A link whose LOOKUP precedes another thread's unlink is not covered.
