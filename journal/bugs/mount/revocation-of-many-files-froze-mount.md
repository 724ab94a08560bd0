# A revocation froze a mount with many locked files (62.16)

**Found by:** An independent model tester of the mount. With locks in 40,000 files, the mount answered nothing for minutes.

**Cause:** Each lost file walked all descriptions, and all mapped files, on the request loop.

**Fix:** Both are indexed by filehandle.

| The mount's CPU time for the loss, s | 1,500 files | 15,000 files |
|---|---|---|
| 0.5.0 | 0.18 | The run exceeded 110 s |
| Now | 0.04 | 0.37 |

**Tests:** `mount/revocation-of-many-files-freezes-mount`, and `ProcessFenceTest.ALostFileExaminesOnlyItsOwnDescriptions`.
