# An export gave a client's set-user-ID file to root

- **Fault:** 67.4, found by the model tester "operator".
- **Cause:** The store had the owner 4294967295, which `fchownat` takes for "unchanged". The mode followed.
- **Fix:** The export gives such a file to 65534 without its set-ID bits, and names it. That is in the export rather than the server, because existing stores can have that ID. The group had the same flaw.
  A symbolic link whose target has a NUL byte is now a problem too, instead of being cut short.
- **Test:** `operator/export_gives_file_to_root`.
