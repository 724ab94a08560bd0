# `dlclose` after a lock wait crashed the program (61.13)

**Found by.** A model tester.

**Symptom.** SIGSEGV.

**Cause.** The deadlock detector's and the resolver's threads are detached, and outlive the last client.

**Fix.** The library is linked with `-z nodelete`.

**Cost.** It stays mapped.

**Tests.** `library/detector_thread_outlives_library`.
