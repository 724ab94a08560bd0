# `copy_file_range` on the kernel client gave EINVAL (63.12)

**Found** by the model tester "leads", for a hole before a buffered write.

**Cause.** Linux checks the range against its own size, but writes back only that range. The server's file was shorter, and RFC 7862 asks for NFS4ERR_INVAL.

**Fix.** A Linux client gets NFS4ERR_XDEV, and copies the data itself. The proposed NFS4ERR_NOTSUPP would, from reading, disable COPY for the whole mount.

**Tests.** `KernelClientGuardTest.CopyPastTheSourcesEndMakesLinuxCopyTheDataItself`, and `wire/kernel_copy_of_hole_before_buffered_write` on Linux 6.12.
