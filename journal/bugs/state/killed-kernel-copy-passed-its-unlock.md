# A killed program's COPY landed after its unlock

Found by an independent model tester just after COPY was added, with a raw client and on Linux 6.12. A COPY reads its source first, and can be parked
there: for grace, a recall or the disk. It became a pending change only at its write, so the killed program's LOCKU did not wait for it, and it then
overwrote the next holder's stable write.

**Fix.** `KernelClientGuard` makes a COPY a pending change at its start, as it does for a truncating OPEN.

**Tests.** `wire/killed_kernel_copy_passes_unlock`
