# Two faults of RESUME_SESSION

**Found by.** A model tester of recovery, by reading. Neither was shown with processes.

**Symptom.** A primary without its lease or without the shared rules executed a whole RESUME_SESSION compound, and only held the
reply. And a delayed RESUME_SESSION could take the sequence ID of its client's later CREATE_SESSION, which then returned a session
whose first slot had a cached reply.

**Cause.** With the separate calls, such a server closes the connection before the client has a session. And RESUME_SESSION left
its result in the cache of CREATE_SESSION.

**Fix.** Such a server refuses RESUME_SESSION before any effect. The cached result is erased, so that CREATE_SESSION gets
NFS4ERR_SEQ_MISORDERED and the library starts again.

**Cost.** None.

**Tests.** `ResumeSessionTest.AServerThatMayNotReplyExecutesNothing`, `ADelayedRequestDoesNotAnswerALaterCreateSession`.
