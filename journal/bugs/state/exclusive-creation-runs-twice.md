# An exclusive creation created its file twice (11.6)

**Found by.** An independent model tester that recorded histories.

**Symptom.** A consumer removed a request file, and then found it again, after one exclusive creation.

**Cause.** A restart lost the reply. The call record said that the file was created, but the file was deleted by then,
so the library started the call again.

**Fix.** An exclusive creation then fails with `EIO`, and its message says what happened. It cannot succeed, because
there is no file to open. `ESTALE` would make the kernel repeat the call on a mount. A creation that is not exclusive
still starts again.

**Tests.** The fault case of 11.6.

**Cost.** That error, only for a client that misses a grace period.
