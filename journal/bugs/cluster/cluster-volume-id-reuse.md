# A path reached another volume after the loss of etcd's data

- **Found by:** An independent tester of the cluster.
- **Symptom:** Volumes were added again in another order, and `/west/ledger` then read and overwrote `/east/ledger`.
- **Cause:** IDs restart at 1. The server resolved a stored referral by its ID alone, and a running primary skipped the
  creation for an ID that it had seen.
- **Fix:** A referral gets a location only if it is the directory at that volume's path; otherwise the client waits.
  Pending creations are kept by path. Random IDs were rejected, because they would replace every empty volume root and
  reset its mode.
- **Test:** `cluster/volume_id_reuse_after_etcd_loss`, also with `--keep-members`.
- **Cost:** One path lookup for each `fs_locations` request.
