# Large appends of unknown size interleaved

**Found by:** An independent model tester of the mount. Up to 40 of 40 appends of 3 MiB were mixed, from 32-bit programs
or another PID namespace.

**Cause:** The mount asked the server to hold back other appends only if it could read the call's total size.

**Fix:** It decodes i386 calls. For other callers, each part that can have a successor holds other appends back. An
append holds the inode's lock until it returns, so the mount waits for that lock, and then ends the hold with an empty
append. A write below every size that the kernel has had is known to have `RWF_NOAPPEND`.

Still open: at the kernel's size, nothing tells `RWF_APPEND` or `RWF_NOAPPEND` from their absence.

**Tests:** `mount/appends-of-32-bit-programs-interleave`, `mount/known-06-appends-from-another-pid-namespace`,
`AppendTest.CallerOutsideThePidNamespaceOverwritesWithNoAppend`.

**Cost:** Up to two more requests for each untraceable append of 256 bytes or more.
