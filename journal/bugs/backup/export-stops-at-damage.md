# `export` dropped a damaged file's intact blocks

- **Found by:** Earlier work, which recorded it as a limit.
- **Symptom:** A file ended before its first damaged block.
- **Cause:** The first failed read ended the copy.
- **Fix:** The export reads around damage, as a backup does.
- **Tests:** `known_14_export_stops_at_damage`.
- **Cost:** None.
