# An import missed the Windows ACLs that the source does not list (44.5)

- **Symptom:** found by reading. From ntfs-3g 2022.10.3, a file was imported with mode 0777 and status 0, whatever its ACL. 0.4.0 does the same.
- **Cause:** the import looked for ACLs only in `listxattr`, which omits `system.ntfs_acl` and `system.cifs_acl`.
- **Fix:** it asks for both names. An ACL that cannot be read counts as present.
- **Cost:** two more system calls for each file. Every file of such a source has an ACL, so each is reported and only its owner keeps access.
- **Test:** `operator/import_misses_unlisted_acl`, with a preloaded library. ntfs-3g was checked by hand; CIFS was not run.
