# `rmdir` reported an entry that a crash removed (60.18)

**Found by.** A model tester of the design.

**Symptom.** `rmdir` gave ENOTEMPTY, and after a crash the directory was empty.

**Cause.** The reply waited only for the current directory, which is the parent.

**Fix.** An error waits for the whole log, and LINK, RENAME and COPY wait for their saved file too. See
[replies-wait-by-default](../../design/state/replies-wait-by-default.md).

**Cost.** Such an error waits for one commit.

**Tests.** `core/crash_removes_entry_after_enotempty`, `UncommittedReadTest.AnErrorWaitsForAChangeOfAnotherFile`.
