# The resend of a refused store undid a later write

**Found by:** An independent model tester's recorded run (fault 3.18). A synced `pwrite` was replaced by the earlier store.

**Cause:** The write cleared the refused bytes only at its reply, and any unlock could resend them before that.

**Fix:** A resend waits for the file's direct changes, and starts on the request loop. A write-back during one omits refused bytes.

**Tests:** `mount/resent-store-overwrites-later-write`.

**Cost:** While a file has refused stores, exclusive unlocks wait for its writes.
