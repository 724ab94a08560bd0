# Samba's oplocks gave one lock to two holders (14.9)

- **Symptom:** With Samba's defaults on a mount, an SMB client and the library held the same exclusive lock.
- **Cause:** Under an oplock or a lease, the SMB client grants locks itself. Samba breaks those only for its own clients, or with
  `kernel oplocks` for local opens, and sends the mount nothing by which it could tell.
- **Fix:** The package has the settings that turn them off, and the manual calls every other re-export unsafe.
- **Why not in the mount:** It sees the same requests with and without an oplock. Refusing a caller named `smbd` would refuse the safe settings too.
- **Test:** `samba_client_caches_locks` behaves as a caching client. It passes with the shipped file, and with `--defaults` gets a batch oplock and shows the overlap.
