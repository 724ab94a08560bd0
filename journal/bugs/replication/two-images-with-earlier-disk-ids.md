# The simulator expected a group to survive two lost disks

- **Found by:** Seed 7011484 with `--group`, a liveness failure after all servers lost power and both standbys returned with old images.
- **Cause:** Each image preceded a snapshot that had given its disk a new ID, so both members counted as replaced. Under commit on a majority, the
  third copy can then lack entries, and the group stops. That is beyond the fault model, and is what it must do.
- **Fix:** The simulator omits that fault if neither image has its disk's current ID, and counts it as `omitted_losses_of_two_disks`. It still injects it
  under commit on all, and when one image has the current ID.
