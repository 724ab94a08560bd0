# An append was taken for RWF_NOAPPEND

**Found by:** An independent model tester of the mount's fixes (fault 3.27, severity 1, in no release). An untraceable caller's
`O_APPEND` write landed past the end of the file.

**Cause:** The fix of 3.10 appends only at offsets that the kernel can have had as its size. It omitted the end of a write within the
file. If another client truncates the file before that write's caller runs again, the kernel raises its size to that end.

**Fix:** A size below the last write's end adds that end too.

**Test:** `mount/append-after-preempted-write-leaves-hole`.

**Cost:** An untraceable `RWF_NOAPPEND` at that offset appends.
