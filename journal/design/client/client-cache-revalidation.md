# Keeping the cache across handoffs

**Problem.** The cache was cleared whenever a delegation began or ended. In a close, 3,000 desktops would
read their working sets again twice: after the handoff, and when the file comes back.

**Chosen.** The client remembers one change attribute for each file, V. Every cached byte was exact at some
time since V. Before it uses new authority, it sends LIST_CHANGES(V) in the same compound, after the
grant, drops what is listed, and takes the new V. The store answers from the change positions in its block
tree, so the answer needs no state for each client and holds after a restart. A V from history that a crash
discarded gives the whole file.

**The client's own writes** are changes too, and would be dropped although the cache has them. Two rules keep
them. Bytes that were delegated throughout are never dropped, since nobody else can have written them. And
the client reads V just before it returns a file or all its ranges, while its cache is still exact. Without
that, the first grant after a handoff would drop every record that the desktop had written that day, and
merging them down to 256 ranges would take most of their neighbors too. A return that may be a repetition
does not read V: the delegation may be gone by then.

**Rejected.**

- Comparing change attributes alone. One visitor's write empties the file's cache. Measured with the store's
  interim answer, which was exactly that: 0.36 requests for each operation on contended files.
- A list of written extents in the server's memory. It is lost in a restart, when all clients need it at once.
- Dropping recalled bytes at the recall. It says nothing about the time without any delegation.
