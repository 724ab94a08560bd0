# An import deleted its source inside the data directory

- **Fault:** 72.8, found by the model tester "operator's tools".
- **Cause:** The store takes `DIR/data` for the remains of format 1, and deletes each numeric name there that no file needs.
- **Fix:** `import` and `export` refuse a tree inside the data directory, before they open the store.
- **Fix for `serve`:** No checkpoint tells a finished migration from a store that never had one. So the conversion creates `data/migrating` before it removes
  the old table, and the migration removes it last. With neither, the store lists no file there, and only warns.
- **Cost:** A migration that an earlier release began has no marker. Its needed files still move, but those that a crash left unneeded stay until the operator deletes them.
- **Test:** `operator/import_deletes_its_source`, also with `--serve`.
