# Two clients succeeded in renaming an open file (62.7, remainder)

**Found by:** The model that made [the first fix](racing-renames-both-succeeded.md), from reading. A forced case then showed it for an open file, a FIFO, and a directory below a moved one.

**Cause:** Those keep their inode, so an untraceable caller's lookup of the target got `ESTALE`. If the kernel has an entry there, that only repeats the lookup, and the mount cannot tell that repetition from a restarted call.
And no `ESTALE` was sent after [a restart at a directory above](path-with-two-moved-names-gave-estale.md).

**Fix:** The lookup of an open file, FIFO or socket gets a substitute node ID, as often as the kernel repeats it. A rename then sends its request. Any call that needs the real inode gets `ESTALE` later: at its OPEN, its truncation, or
for a FIFO or socket its permission check. That request also proves that no earlier rename is pending, because the kernel creates an entry under the directory's lock. So the repeated call gets the real inode.
A directory whose call cannot be restarted gets a new node ID, and so does a device node.

**A mistake in the test:** Its first version withheld the source's lookup under a name that had just changed. That passed on the old code, whose restart at the source hid the fault.

**Cost:** For untraceable callers, within 5 s of a lookup of the old name: a `connect`, and an open below a directory that was renamed too, can give `ESTALE` once. An `O_PATH` descriptor keeps the substitute.
Processes in a directory that was renamed together with its parent keep the old path in `getcwd`.

**Assumption:** A thread outside the mount's PID namespace gets a CPU within 5 s between a rename's two lookups, as before. Waits for the server do not count.

**Test:** `mount/rename_of_moved_open_file`, also with `--no-ptrace`.
