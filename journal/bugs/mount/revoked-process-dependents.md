# `revoke --pid` left ways to write

**Found by.** An independent model tester of the mount. The new mapping came from earlier work.

**Symptom.** The command of `flock FILE COMMAND`, or a new mapping of the revoked process, overwrote the
next holder's data.

**Cause.** The fence covered one process, and the mappings that it had at the revocation.

**Fix.** The dependents of the lock are fenced as after any loss. No page of a file that one of them has
open for reading and writing is written back until they exit. Other processes that map those files still
get SIGBUS: the kernel shares the pages, and names no process in a write-back.

**Tests.** The fault cases 1.9.

**Cost.** That SIGBUS now extends to read-write mappings of files that the revoked process only has open.

**Failed attempt at the SIGBUS.** A mount that keeps filling pages passes `mount/process-revocation-kills-bystander`. But in
`ProgramCannotStoreIntoItsMappingAfterwards`, the revoked process then stored into the bystander's page without a request, and those
bytes reached the server. FUSE cannot unmap a page from one process.
