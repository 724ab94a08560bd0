# SQLite in WAL mode died of SIGBUS after a revocation

**Found by:** An independent model tester of the mount (fault 3.24). On 0.3.0 it got an error.

**Cause:** A loss drops all pages, and the next read of the WAL index failed.

**Fix:** A revoked descriptor's pages of a WAL index are filled with zeros, which are never written back. SQLite's next read, write or
lock then fails. New opens of that index fail until the revoked ones are closed, so no valid connection shares those pages.

**Tests:** `mount/sqlite-wal-crashes-after-revocation`.

**Cost:** None: new connections got SIGBUS during that time.
