# An import gave access that the source denied (13.1, 13.2, 13.3)

- **Symptom:** A user whom an ACL excluded could write the imported ledger. An immutable file became writable with no report. A
  repeated `import --overwrite` kept an old mode and owner, and exited with 0.
- **Cause:** The import took an ACL for something that only adds rights, and corrected just the mask. It read no inode flags, and
  took equal size and modification time for an equal file. An ACL that could not be read counted as none.
- **Fix:** `read_source_permissions` is the one place that turns a source file into a mode, and it narrows the mode. A class keeps the
  rights that every user who can be in it has. A directory gets its permissions before its entries, so an interrupted import exposes nothing.

| Option | Why not |
|---|---|
| Refuse files with an ACL | One ACL on the root would stop a whole migration. |
| Mode 0600 for each such file | Most ACLs only add a user, and the owning group would lose its files needlessly. It is used for the formats that are not decoded. |
| For a default ACL, assume a umask of 022 | With 002, which is common with user groups, a group that the ACL limits to reading could write new files. |

- **Cost:** Others lose a directory whose default ACL lets them only read. Each such file is reported with both modes. One `statx` more for each file.
- **Limit:** No mode stops the owner from changing an immutable file's mode, or anybody who may write its directory from removing it.
- **Tests:** `SourcePermissionsTest`, `ARepeatedImportAppliesOrReportsANewMode`, and the three cases. All three show the fault on 0.4.0.

## What a tester found in that fix

| ID | Fault | Fix |
|---|---|---|
| 15.2 | Two links had become separate files, and the new mode of one went to both. | A stored file stands for one source inode. Only a file with one name changes in place. |
| 15.3 | Without `--overwrite`, an existing subdirectory got the source's wider mode. | It is a problem, and its subtree is left out. A new directory is created with its final permissions, so an interrupted import still resumes. |
| 15.4 | The attribute calls used the full path, so files beyond `PATH_MAX` were left out. | They go through the directory's descriptor. |
| 15.5 | A file that changed through a mapping was stored as a mix of versions. | It is read twice. `F_SETLEASE` would avoid that, but refuses every file that is merely open, and every file on NFS without a delegation. |
