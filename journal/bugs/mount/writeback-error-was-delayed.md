# Writes were acknowledged after a writeback error

**Found by.** An independent tester of the store.

**Symptom.** The server ran for 30 s after the device had reported `EIO`.

**Cause.** The error was kept until the next checkpoint's sync.

**Fix.** Each writeback checks for it, and stops the store.

**Test.** `store/writeback_error_is_ignored`.
