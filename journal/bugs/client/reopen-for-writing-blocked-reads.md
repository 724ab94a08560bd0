# After a restore, a file that was open for writing could not be read for a lease (12.13)

**Cause.** A restored store refuses reclaims, so the library opens each file again. An open for writing waits for the grace
period, and all requests on the file waited for that open, also those of other processes on the mount.

**Options.** Reads with the anonymous stateid would need no open, but the server records changes for a mount only while it
has the file open, and would check the mode at each read. So after `NFS4ERR_GRACE` the file is opened for reading first, under the
same open-owner. Queries then proceed, while changes, locks and requests for delegations still wait for the full open.

**Tests.** The case of 12.13, which fails on 0.4.0.
