# A list of changed files preceded their reopen

**Found by:** An independent model tester of the core (fault 3.21). After a revocation that lost nothing, a mapping in another
group showed old bytes under a lock.

**Cause:** The server lists only open files, and the list overtook the opens.

**Fix:** The library adds the files that await their reopen to each list, and lists again if one has been opened meanwhile.

**Tests:** `cluster/change_list_precedes_reopen`.

**Cost:** Until those opens have finished, each grant lists all open files.
