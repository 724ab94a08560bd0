# Files that a rename had replaced filled a quota (41.2)

- **Found by:** An independent tester of quotas.
- **Symptom:** Saving a file of 1 MiB by rename, again and again, got `EDQUOT` under a quota of 5 MiB.
- **Cause:** The server keeps a replaced file for 2 s, for the system calls that had already found it, and every orphan counted.
  A removed file likewise counted for the 10 minutes of an `admin recall`.
- **Fix:** An orphan that no client has open or may reclaim counts for no quota. The release of the file's mutex decides that, so no open or close can miss it.
  It counts again when it is opened or grows. The exemption is only in the primary's memory. State: fixed.
- **Rejected:** Deleting such files when a quota refuses would bring back the `ESTALE` that they prevent, and `df` and the alert would still show them.
- **Tests:** `operator/replaced_file_exhausts_quota`, `operator/removed_file_keeps_quota_after_recall`, `QuotaTest.AnExemptOrphanCountsAgainOnceItGrows`.
