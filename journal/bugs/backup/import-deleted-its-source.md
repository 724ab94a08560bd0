# An import deleted its source inside the data directory

- **Fault:** 72.8, found by the model tester "operator's tools".
- **Cause:** The store takes `DIR/data` for the remains of format 1, and deletes each numeric name there that no file needs.
- **Fix:** `import` and `export` refuse a tree inside the data directory, before they open the store.
- **Remains:** `serve` still deletes such names. No checkpoint tells a finished migration from a store that never had one, and a crash can leave unneeded data files. The directory is the server's alone.
- **Test:** `operator/import_deletes_its_source`.
