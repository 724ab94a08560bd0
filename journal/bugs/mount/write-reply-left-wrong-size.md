# A write's reply left the kernel with a wrong size (83.3, 83.4)

**Found by:** A model tester with random calls on two mounts. 0.5.0 has both.

**How it showed:** After racing appends, `sendfile` ended within the mount's own record (83.3). After another client's truncation below a pending write, it returned zeros past the end, also under a later lock (83.4).

**Cause:** After the reply, the kernel raises its size to the offset that it chose plus the count. No server reports a client's own append, and the report of the truncation had been applied already.

**Fix:** If the file is open for reading, an append that has landed later than the kernel assumed refreshes the size before its reply. A write whose end becomes the size marks that as stale
if a change was reported since its arrival, so locks wait for the refresh, which starts at once. A count of refreshes would have missed a truncation to the kernel's own size, which needs none.

**Limit:** In the second case an unlocked `sendfile` can see the zeros until that refresh has ended. The kernel raises the size only after the reply.

**Cost:** One more round trip for an append that raced with another client's, on a mount that has the file open for reading.

**Tests:** `mount/sendfile_is_short_after_racing_appends` and `mount/late_write_reply_undoes_truncation`.
