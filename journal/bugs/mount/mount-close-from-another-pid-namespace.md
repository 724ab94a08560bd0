# A close from another PID namespace skipped the write-back

**Found by:** An independent model tester of the mount. The next holder read a counter without the previous holder's
increment.

**Cause:** A caller that `/proc` does not show was taken for one that is exiting, whose mappings the kernel has written
back.

**Fix:** Such a caller counts as having mapped every file.

**Tests:** `mount/close-from-another-pid-namespace-skips-write-back`.
