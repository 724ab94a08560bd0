# Ctrl-C did not end a Python call during an outage (4.6)

**Found by.** A model tester.

**Symptom.** `write` and all calls but `open` and `lock` ignored signals until the server returned.

**Cause.** Python runs its handlers only between calls into the library.

**Fix.** After 2 s, and while a server is unreachable, the main thread calls an interrupt check, in which the handlers run.
`KeyboardInterrupt` and `SystemExit` shut the client down, which ends the call and the releases of the enclosing `with` blocks.

**Tried first.** Nothing. I rejected abandoning an asynchronous write, as the review proposed: it would land later, possibly over
the program's next write, and the release of its lock would wait for the server anyway.

**Cost.** A new C function, and an `errcheck` in each Python call. The client is closed afterwards.

**Tests.** `library/interrupt_ignored_in_write`.
