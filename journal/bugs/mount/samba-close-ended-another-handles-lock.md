# Samba's close of one handle ended another handle's shared lock (63.1)

**Found** by the model tester "cluster". Two handles of one SMB connection took shared locks on one record. After the first was closed, the library got the record exclusively.

**Cause.** Samba 4.17 uses OFD locks, but skips the `fcntl` for bytes that the same smbd has locked through any descriptor. That shortcut is right only for the locks of a process.

**Fix.** `smbd force process locks = yes` in the shipped `rangefs.conf`. A copied configuration needs the line too.

**Test.** `operator/samba_close_ends_another_handles_lock`, also with `--unlock`.
