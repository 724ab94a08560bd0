# A reader saw a revoked process's stores

**Found by:** An independent model tester of the core (fault 3.22). A mapping changed under a valid lock, to bytes that the server
never had.

**Cause:** A read-only descriptor could refill a page, which the revoked process's mapping shares.

**Fix:** If a read-write descriptor has read pages of the file, none are filled until the revoked ones are closed.

**No fix for the rest:** `fuse_file_mmap` sends no request, so a mapping that has read no page looks like a plain descriptor.
Refusing pages for those would give SIGBUS, or fail `cp`, on every file that was open for writing at any revocation.

**Tests:** `mount/next-holder-reads-revoked-stores`. It is open with `--untouched`.

**Cost:** Read-only mappings of such a file get SIGBUS too, and `sendfile` gets `EIO`.
