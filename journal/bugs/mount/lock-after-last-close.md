# A lock outlived the last `File`

**Found by.** An independent model tester of the library.

**Symptom.** An explicit owner's lock stayed if the file was opened again during its close.

**Cause.** The new open took over the state, and no CLOSE ended its locks.

**Fix.** That open releases the locks of all owners before the close completes.

**Tests.** The fault case 1.13.

**Cost.** None.
