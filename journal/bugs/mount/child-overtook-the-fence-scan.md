# A sharer's child overtook the scan of /proc

**Found by:** Reading, as the remainder of fault 1.16. With 200 idle processes, a child that was forked just after its parent
had closed a duplicate overwrote the next holder's file.

**Cause:** A process was examined once, and inherited only from ancestors that had been examined before it.

**Fix:** Its ancestors that can share the descriptor are examined first. Another thread reads their descriptors, since
that can wait for an `execve`, and so for the request loop. After 2 s the request fails with `EIO`.

**Tests:** `mount/child-of-unexamined-sharer-passes-fence`.

**Cost:** While a lock is lost, a short-lived thread for each such ancestor.
