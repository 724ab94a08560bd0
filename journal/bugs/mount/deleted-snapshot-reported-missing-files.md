# A deleted snapshot reported missing files (68.15)

**Found by:** An independent model tester. `rsync --delete` took them for vanished, and deleted 499 of 500 files from its mirror.

**Cause and fix:** A lookup turned `ESTALE` into `ENOENT`, which is right only for a removed directory. Below `.snapshot` it now keeps the error, as a listing did.

**Test:** `operator/deleted_snapshot_reports_missing_files`, also with `--rsync`.
