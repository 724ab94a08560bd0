# Extended attributes of a removed directory gave `ESTALE` (62.31)

**Found by:** An independent model tester who compared the manual with the mount.

**Cause and fix:** The server's error was passed on. Such a directory now has no `user.` attributes. The root and a snapshot's directories still give the error.

**Test:** `operator/removed_directory_loses_extended_attributes`.
