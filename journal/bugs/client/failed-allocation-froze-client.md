# A failed allocation froze a client, which then served stale bytes (61.1)

**Found by.** A model tester.

**Symptom.** After one `ENOMEM` the client sent nothing more, lost its lock, and read old bytes from its cache without an error.

**Cause.** `std::bad_alloc` left `CoreState::execute` with `is_executing` set, so its clock stopped. The dead call's callback also
pointed into an unwound frame.

**Fix.** The driver catches the exception at each entry, and halts: no core runs again, the fast path is off, and all files are
lost. It keeps intrusive lists of the pending calls, so it can fail each with `kShutDown` without the cores and without an
allocation. A mount aborts, because only its death fences its programs.

**Tried first.** Destroying the halted cores. The second test crashed in `~flat_hash_map`: Abseil sets the capacity before it
allocates. So they are leaked. I did not try `Session::abort`, which would run every state machine on half-changed state.

**Cost.** One failed allocation ends the client's locks, and its memory stays allocated.

**Tests.** `library/allocation_failure_freezes_client`, and `library/failed_allocation_ends_every_call`, which fails each of the
about 80 allocations of a series of calls in turn.
