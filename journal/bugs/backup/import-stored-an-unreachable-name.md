# An import stored a name of over 255 bytes

- **Fault:** 72.4, found by the model tester "operator's tools".
- **Cause:** Only the protocol checked the length, and Windows file systems limit characters instead of bytes.
- **Fix:** The import names such a file as a problem. A restore of a store that has one names it, and restores the rest.
- **Test:** `operator/import_stores_unreachable_name`.
