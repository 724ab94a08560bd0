# After Ctrl-C, `Client.close` hid a lost write (75.4)

**Found by.** A model tester, who examined the fix of 4.6.

**Symptom.** It returned normally, although an unstable write was lost.

**Cause.** It reports the files that its own shutdown loses, and the interrupt had shut the client down before.

**Fix.** The package records the intact files before that shutdown, and `close` reports those too.

**Cost.** None.

**Tests.** `core/close_after_interrupt_hides_lost_write`.
