# A client with a new certificate subject got a permanent error during grace

- **Found by:** An independent model tester of the access fixes. It was a regression, and was never released.
- **Symptom:** After a server restart, EXCHANGE_ID with a recorded owner and another subject got NFS4ERR_CLID_INUSE.
  Linux's `nfs4_handle_reclaim_lease_error` fails the mount permanently on that status. That was read, and not run.
- **Cause:** The reservation of a recorded owner is temporary, but used the status for a permanent conflict.
- **Fix:** It answers NFS4ERR_DELAY if the user is the recorded one. No other principal gets a client ID during grace.
- **Failed attempts:** With NFS4ERR_DELAY for other users too, the guest in `wire/other_certificate_blocks_reclaim`
  retried for the whole grace period, before that script's holder started its reclaim.
- **Test:** `wire/new_certificate_is_refused_during_grace`.
- **Cost:** Such a client waits until grace ends.
