# The library could not connect to Linux's NFS server

**Symptom.** Against the server of Linux 6.12, `connect` failed with `EPROTO`, also in 0.4.0.

**Cause.** A trace showed `NFS4ERR_BADXDR` for EXCHANGE_ID, whose `nii_domain` was empty. The first guess, a session limit
that was too small, was wrong: no session had been requested yet.

**Fix.** The library sends a reserved domain. With it, two clients created, locked, wrote, truncated, renamed and removed a
file on that server, in one manual run.

**Tests.** `ExchangeIdHasTheImplementationDomainThatLinuxRequires`.
