# Squashed root passed a private directory through the mount's cache

**Found by** an independent model tester of the mount. Root read a file below a 0700 directory after its owner had
used the path.

**Cause.** The kernel lets root search any directory, and cached names never reached the server, which squashes root.

**Fix.** In a directory that not everyone may search, the kernel gets no entry timeout, and the mount asks the server
for callers with user or group 0.

**Test.** `mount/squashed-root-passes-private-directory`.

**Cost.** Each name in such a directory costs a FUSE request, and root a round trip. Entries that the kernel cached
before a `chmod` serve root for up to 0.3 s more.

**After a `chmod`.** The 0.3 s ended with [the kernel's entry timeouts](kernel-entry-timeouts.md).
`mount/squashed-root-after-chmod` gets `EACCES` at once, after a `chmod` on the same mount and on another, with no
further change of the code.
