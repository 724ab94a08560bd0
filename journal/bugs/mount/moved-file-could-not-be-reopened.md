# A moved file could not be opened through a bind mount (78.4)

**Found by:** A model tester who reviewed the fix of 62.7, which caused it. No release has it.

**How it showed:** On a mount in its own PID namespace, opens through a bind mount or an `O_PATH` descriptor gave `ESTALE` for ever after another client's rename. Beside a write-and-rename loop, so did 9 to 17 of about 10,000 opens by name.

**Cause:** The lookup of the new name gives the file a new node ID, and every OPEN of the old one got `ESTALE`. Those references have no name to look up again.

**Fix:** Such an OPEN makes the old inode current again, unless the new one is open. So only one of the two is ever open, and locks and pages stay in one place.

**What remains:** The old reference gives `ESTALE` while the file is open by its new name. In one run of a similar loop, 2 of 9,878 opens of the published name still got `ESTALE`, while other processes read its temporary name.

**Tests:** `mount/moved_file_cannot_be_reopened` and `mount/reopened_moved_file_shares_locks`.
