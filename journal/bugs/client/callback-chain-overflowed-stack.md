# A chain of callbacks overflowed the stack (61.8)

**Found by.** A model tester.

**Symptom.** A scan in which each callback started the next call crashed once its file was cached.

**Cause.** The fast path ran each callback inside its call, without a bound.

**Fix.** From a depth of 16 the call leaves the fast path, and the driver's loop runs the callback.

**Cost.** A thread-local counter in four calls.

**Tests.** `library/callback_chain_overflows_stack`.
