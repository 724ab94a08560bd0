# `export` could not write paths over PATH_MAX (6.36)

- **Found by:** An independent model tester, as an unconfirmed lead.
- **Symptom:** Deep subtrees were left out with ENAMETOOLONG.
- **Cause:** Each call got an absolute path.
- **Fix:** A long path is resolved in parts, and the calls are relative to its last directory. State: fixed.
- **Tests:** `export_omits_long_paths`.
- **Cost:** None for shorter paths.
