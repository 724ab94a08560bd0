# A C call that failed in an exit handler corrupted the heap (61.9)

**Found by.** A model tester.

**Symptom.** The program aborted in its cleanup.

**Cause.** `exit` destroys the thread-local `std::string` of the error message before it runs the handlers.

**Fix.** The message is in a thread-local array.

**Cost.** A message above 4,607 bytes loses its start.

**Tests.** `library/failure_in_exit_handler_corrupts_heap`.
