# A crash removed a directory that another client had seen (11.4)

**Found by.** An independent model tester of the core.

**Symptom.** One client's `mkdir` waited for the log. Another got `EEXIST` and changed into the directory. After a crash
its creations there gave `ENOENT`.

**Cause.** Only the reply to the change itself waited for the log. The repeated `mkdir` made a directory with another
filehandle.

**Fix.** The reply to every operation on a directory waits until the directory's last change is durable. The dispatcher
enforces that.

**Tests.** `core/crash_removes_directory_after_eexist`.

**Cost.** One read of metadata for each such operation. A lookup waits for a log sync if its directory has just changed,
and so for a stalled disk too.
