# `open_and_lock` by another path lost its position in the queue (4.12)

**Found by.** A model tester.

**Symptom.** A later waiter was served first.

**Cause.** The client cannot know that a new path names an open file. Its lock waited under a redundant open, and was released and
requested again after the grant.

**Fix.** The server answers NFS4ERR_DELAY to such a blocking lock at once, if the library has another open of the file. The
library then queues under that one.

**Cost.** None.

**Tests.** `core/open_and_lock_releases_its_grant --other-path`. The other half of 4.12 remains: a waiter in the holder's own
client stays out of the server's queue for up to 50 ms, so that contending threads can get a delegation.
