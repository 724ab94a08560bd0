# An increment overwrote its own base on a device (44.1)

- **Symptom:** found by reading. On a loop device, `backup DEVICE --base DEVICE` exited with 0 and left only the increment. 0.4.0 does the same.
- **Cause:** the destination's header was read only if a rename would replace it, so the check of the bases had nothing to compare.
- **Fix:** the header is also read from a block device, and from a regular file that is standard output.
- **Rejected:** comparing device numbers with `--base`. That misses a device that holds an earlier file of the chain.
- **Test:** `operator/backup_overwrites_base_in_place`. It uses standard output, so it needs no device. The loop device was checked by hand.
