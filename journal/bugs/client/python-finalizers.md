# Python's finalizers left freed handles

**Found by.** An independent model tester of the library.

**Symptom.** A finalizer's write went to another file, or the program crashed.

**Cause.** The collector runs the finalizers of a cycle in any order, and `__del__` kept the address that
it had freed.

**Fix.** `__del__` clears the handle first. Later calls raise `BadFileError` or `ClientClosedError`.

**Tests.** The fault case 1.5.

**Cost.** None.
